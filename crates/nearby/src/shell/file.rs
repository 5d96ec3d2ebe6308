//! The file of a mesh's records: a header, and then each record, all framed by a length and a checksum.
//!
//! It holds nothing that cannot be had again. So reading just stops at the first frame that is torn or damaged, and a file of
//! another device or layout is started afresh.

use std::io::{self, BufReader, Read, Write};
use std::iter;
use std::path::PathBuf;

use seamline_core::{DeviceId, codec};
use seamline_platform::fs::{self, File, OpenOptions, OpenOptionsExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Neighbourhood, lock};
use crate::{Mesh, Record, Setup};

const LAYOUT: u32 = 1;
/// More than a page takes.
const FRAME_BYTES_MAX: u32 = 128 << 10;
/// The file is written afresh once it has this much more than twice what the mesh holds.
const SLACK_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Header {
    layout: u32,
    device: DeviceId,
    /// Neighbours remember it, and may have no other way to find the device.
    port: u16,
}

pub(super) struct RecordFile {
    path: PathBuf,
    header: Header,
    /// None if the next write must be a snapshot.
    file: Option<File>,
    bytes: u64,
    is_synced: bool,
}

/// Reads frames until one is not whole, and counts the bytes of those that were.
struct Frames<R> {
    reader: R,
    bytes: u64,
}

/// The records that a mesh would open with, from the contents of its file.
pub fn read_records(contents: &[u8]) -> Vec<Record> {
    let mut frames = Frames { reader: contents, bytes: 0 };
    frames.next::<Header>().map(|_| iter::from_fn(|| frames.next()).collect()).unwrap_or_default()
}

impl RecordFile {
    /// Opens a mesh with whatever can be read.
    pub fn open(path: PathBuf, setup: Setup) -> (Self, Mesh) {
        let blank = Header { layout: LAYOUT, device: setup.identity.device, port: 0 };
        let mut opened = Self { path, header: blank, file: None, bytes: 0, is_synced: false };
        let Ok(file) = OpenOptions::new().read(true).append(true).open(&opened.path) else {
            return (opened, Mesh::open(setup, []));
        };
        let mut frames = Frames { reader: BufReader::new(&file), bytes: 0 };
        let Some(header) = frames.next().filter(|&header| Header { port: 0, ..header } == blank) else {
            return (opened, Mesh::open(setup, []));
        };
        let mesh = Mesh::open(setup, iter::from_fn(|| frames.next()));
        opened.header = header;
        opened.bytes = frames.bytes;
        opened.file = file.set_len(opened.bytes).is_ok().then_some(file);
        (opened, mesh)
    }

    pub fn port(&self) -> u16 {
        self.header.port
    }

    pub fn set_port(&mut self, port: u16) {
        if std::mem::replace(&mut self.header.port, port) != port {
            self.file = None;
        }
    }

    /// Brings the file up to the mesh. After a failure, the next write starts afresh.
    pub fn write(&mut self, neighbourhood: &Neighbourhood) -> io::Result<()> {
        let mut mesh = lock(&neighbourhood.mesh);
        let is_lean = self.bytes <= 2 * mesh.held_bytes() as u64 + SLACK_BYTES;
        let records = mesh.take_records().filter(|_| is_lean);
        drop(mesh);
        self.file = Some(match self.file.take().zip(records) {
            Some((mut file, records)) => self.append(&mut file, &records).map(|()| file)?,
            None => self.write_snapshot(neighbourhood)?,
        });
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if let Some(file) = self.file.take_if(|_| !self.is_synced) {
            file.sync_data()?;
            self.file = Some(file);
            self.is_synced = true;
        }
        Ok(())
    }

    fn write_snapshot(&mut self, neighbourhood: &Neighbourhood) -> io::Result<File> {
        let draft = self.path.with_extension("new");
        let mut file = OpenOptions::new().mode(0o600).write(true).create(true).truncate(true).open(&draft)?;
        let written = self.fill(&mut file, neighbourhood).and_then(|()| fs::rename(&draft, &self.path));
        // Half a snapshot must not take the room that sales need.
        written.inspect_err(|_| drop(fs::remove_file(&draft)))?;
        self.path.parent().map_or(Ok(()), |directory| File::open(directory)?.sync_all())?;
        self.is_synced = true;
        Ok(file)
    }

    fn fill(&mut self, file: &mut File, neighbourhood: &Neighbourhood) -> io::Result<()> {
        self.bytes = 0;
        self.append(file, &[self.header])?;
        let mut after = None;
        loop {
            let records;
            (records, after) = lock(&neighbourhood.mesh).snapshot(after);
            self.append(file, &records)?;
            if after.is_none() {
                return file.sync_data();
            }
        }
    }

    fn append(&mut self, file: &mut File, values: &[impl Serialize]) -> io::Result<()> {
        let mut frames = Vec::new();
        for body in values.iter().map(codec::encode) {
            frames.extend((body.len() as u32).to_le_bytes());
            frames.extend(crc32c::crc32c(&body).to_le_bytes());
            frames.extend(body);
        }
        self.bytes += frames.len() as u64;
        self.is_synced &= frames.is_empty();
        file.write_all(&frames)
    }
}

impl<R: Read> Frames<R> {
    fn next<T: DeserializeOwned>(&mut self) -> Option<T> {
        let mut numbers = [[0; 4]; 2];
        self.reader.read_exact(numbers.as_flattened_mut()).ok()?;
        let [length, checksum] = numbers.map(u32::from_le_bytes);
        let mut body = vec![0; (length <= FRAME_BYTES_MAX).then_some(length)? as usize];
        self.reader.read_exact(&mut body).ok()?;
        let value = (crc32c::crc32c(&body) == checksum).then(|| codec::decode(&body).ok())??;
        self.bytes += (size_of_val(&numbers) + body.len()) as u64;
        Some(value)
    }
}
