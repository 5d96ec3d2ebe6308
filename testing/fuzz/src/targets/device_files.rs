//! A device's real files, damaged anywhere and then opened by the library. It knows nothing of their formats.

use std::ffi::OsString;
use std::fs;
use std::sync::LazyLock;

use seamline_device::{Device, Error, Options};
use tokio::runtime::Builder;

use super::Target;
use super::link::with_enrolment;
use crate::cluster::home;
use crate::input::split;

pub const DEVICE_FILES: Target = Target { name: "device_files", seeds, run };

/// The files of a device that has enrolled and made some edits, as a kill would leave them.
static SOUND: LazyLock<Vec<(OsString, Vec<u8>)>> = LazyLock::new(|| {
    let directory = tempfile::tempdir().expect("there is a directory for temporary files");
    with_enrolment(async |token| {
        let device =
            Device::open(Options::new(directory.path()).token(token)).await.expect("the token is good");
        for _ in 0..3 {
            work(&device).await.expect("its files are sound");
        }
        let entries = fs::read_dir(directory.path()).expect("it was just made").flatten();
        let read = |entry: fs::DirEntry| (entry.file_name(), fs::read(entry.path()).expect("it is a file"));
        let mut files: Vec<_> = entries.map(read).filter(|(_, bytes)| !bytes.is_empty()).collect();
        files.sort();
        files
    })
});

async fn work(device: &Device) -> Result<(), Error> {
    device.watch(home(), "")?;
    device.commit(|transaction| transaction.add(home(), "counter", 3))?.saved().await.map(drop)
}

/// A part is a file's number, a place in it, and the bytes to put there. With none, the file ends there.
fn seeds() -> Vec<Vec<u8>> {
    let seed = |(index, (_, bytes)): (usize, &(_, Vec<u8>))| {
        [&[index as u8, 0, 0, 0], &bytes[..bytes.len().min(256)]].concat()
    };
    SOUND.iter().enumerate().map(seed).collect()
}

fn run(input: &[u8]) {
    let mut files = SOUND.clone();
    for part in split(input) {
        let &[index, low, middle, high, ref patch @ ..] = part else { continue };
        let bytes = &mut files[usize::from(index) % SOUND.len()].1;
        let start = u32::from_le_bytes([low, middle, high, 0]) as usize % (bytes.len() + 1);
        let end = if patch.is_empty() { bytes.len() } else { bytes.len().min(start + patch.len()) };
        bytes.splice(start..end, patch.iter().copied());
    }
    let directory = tempfile::tempdir().expect("there is a directory for temporary files");
    for (name, bytes) in files {
        fs::write(directory.path().join(name), bytes).expect("it is writable");
    }
    Builder::new_current_thread().enable_all().build().expect("a runtime starts").block_on(async {
        if let Ok(device) = Device::open(Options::new(directory.path())).await {
            work(&device).await.ok();
            device.close().await;
        }
    });
}
