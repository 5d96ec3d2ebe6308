//! Writes one file of a record. Traffic is copied without being parsed, so recording is cheap and
//! cannot put the recorder's reading of a line in place of the line.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use super::{Clock, DeviceNumber, FORMAT, Remark};

/// The fastest ordinary level: a recorder must keep up with the load that it records.
const COMPRESSION_LEVEL: i32 = 1;
const BUFFER_BYTES: usize = 128 * 1024;

/// One compressed file of a record. All that concerns one device must go to one writer, in order.
pub struct Writer {
    output: BufWriter<zstd::Encoder<'static, File>>,
}

impl Writer {
    /// Creates the file, whose name should end in `.jsonl.zst`, and writes its header.
    pub fn create(path: &Path, clock: Clock) -> io::Result<Self> {
        let encoder = zstd::Encoder::new(File::create(path)?, COMPRESSION_LEVEL)?;
        let mut writer = Self { output: BufWriter::with_capacity(BUFFER_BYTES, encoder) };
        writer.remark(0, &Remark::Header { format: FORMAT, clock })?;
        Ok(writer)
    }

    /// Records a request. Take the time *before* handing the line to the device.
    pub fn sent(&mut self, at_us: i64, device: DeviceNumber, line: &[u8]) -> io::Result<()> {
        self.traffic(at_us, device, "sent", line)
    }

    /// Records an answer or an event. Take the time *after* reading the line from the device.
    pub fn got(&mut self, at_us: i64, device: DeviceNumber, line: &[u8]) -> io::Result<()> {
        self.traffic(at_us, device, "got", line)
    }

    /// Records something that the recorder did or knows.
    pub fn remark(&mut self, at_us: i64, remark: &Remark) -> io::Result<()> {
        write!(self.output, r#"{{"at_us":{at_us},"remark":"#)?;
        serde_json::to_writer(&mut self.output, remark)?;
        self.output.write_all(b"}\n")
    }

    /// Ends the file. Without this it is cut short, and cannot be judged.
    pub fn finish(self) -> io::Result<()> {
        self.output.into_inner().map_err(io::IntoInnerError::into_error)?.finish().map(drop)
    }

    fn traffic(&mut self, at_us: i64, device: DeviceNumber, direction: &str, line: &[u8]) -> io::Result<()> {
        write!(self.output, r#"{{"at_us":{at_us},"device":{},"{direction}":"#, device.0)?;
        self.output.write_all(line.trim_ascii_end())?;
        self.output.write_all(b"}\n")
    }
}
