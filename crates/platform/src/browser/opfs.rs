//! The files of a pool, in a folder of the origin's private file system. They are called `0`, `1` and so on.

use std::io::{self, ErrorKind};

use js_sys::IteratorNext;
use wasm_bindgen::JsCast;
use wasm_bindgen_futures::JsFuture;
use web_sys::{
    FileSystemDirectoryHandle, FileSystemFileHandle, FileSystemGetFileOptions, FileSystemReadWriteOptions,
    FileSystemSyncAccessHandle, StorageEstimate,
};

use super::{failed, worker};
use crate::volume::Handle;

/// Nobody else can open the file while this lasts.
pub struct OpfsFile {
    handle: FileSystemSyncAccessHandle,
    /// Kept, since every read and write needs one.
    options: FileSystemReadWriteOptions,
}

impl OpfsFile {
    /// Opens or creates one.
    pub async fn open(folder: &FileSystemDirectoryHandle, number: usize) -> io::Result<Self> {
        let options = FileSystemGetFileOptions::new();
        options.set_create(true);
        let file = JsFuture::from(folder.get_file_handle_with_options(&number.to_string(), &options));
        let file: FileSystemFileHandle = file.await.map_err(failed)?.unchecked_into();
        let handle = JsFuture::from(file.create_sync_access_handle()).await.map_err(failed)?;
        Ok(Self { handle: handle.unchecked_into(), options: FileSystemReadWriteOptions::new() })
    }

    fn at(&self, offset: u64) -> &FileSystemReadWriteOptions {
        self.options.set_at(offset as f64);
        &self.options
    }
}

impl Handle for OpfsFile {
    fn bytes(&self) -> io::Result<u64> {
        Ok(self.handle.get_size().map_err(failed)? as u64)
    }

    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        Ok(self.handle.read_with_u8_array_and_options(buffer, self.at(offset)).map_err(failed)? as usize)
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let written = self.handle.write_with_u8_array_and_options(bytes, self.at(offset)).map_err(failed)?;
        // That is how Firefox says that the quota is used up.
        if written == bytes.len() as f64 { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
    }

    fn set_bytes(&self, bytes: u64) -> io::Result<()> {
        self.handle.truncate_with_f64(bytes as f64).map_err(failed)
    }

    fn flush(&self) -> io::Result<()> {
        self.handle.flush().map_err(failed)
    }
}

impl Drop for OpfsFile {
    fn drop(&mut self) {
        self.handle.close();
    }
}

/// One more than the highest number of a file in the folder.
pub async fn count_files(folder: &FileSystemDirectoryHandle) -> io::Result<usize> {
    let (names, mut count) = (folder.keys(), 0);
    loop {
        let next: IteratorNext =
            JsFuture::from(names.next().map_err(failed)?).await.map_err(failed)?.unchecked_into();
        if next.done() {
            return Ok(count);
        }
        let number = next.value().as_string().and_then(|name| name.parse::<u16>().ok());
        count = count.max(number.map_or(0, |number| usize::from(number) + 1));
    }
}

/// What the browser says is left of the origin's quota.
pub async fn estimate_room_bytes() -> Option<u64> {
    let estimate = JsFuture::from(worker().navigator().storage().estimate().ok()?).await.ok()?;
    let estimate: StorageEstimate = estimate.unchecked_into();
    Some((estimate.get_quota()? - estimate.get_usage()?) as u64)
}
