//! The [marker](super::marker)'s own file, as the bearer of the witness. One sync then saves the witness and the marker's name.
//!
//! The bearer gets a head and a frame, is renamed, and is synced. Only then does the witness's own file get a copy, with no sync.
//! An open goes by whichever head is later. A power cut can leave the bearer in these states:
//!
//! | name | bytes | the open |
//! | --- | --- | --- |
//! | old | old, torn or new | reads it as it would the witness's own file, whose marker is behind |
//! | new | torn or new | the same, with a marker that has moved |
//! | new | old | believes the old head, if the name is just one number ahead |
//!
//! No restore makes that last state. The write precedes the rename, so no backup has the new name with the old bytes unless the
//! disk had. A tool that writes into the bearer does so by a name that the backup has. And no other write takes that number.
//!
//! So a rename may only go ahead of the sync while the bearer has the last witness, durably. Otherwise, as in a run's first
//! write or on a file system that does not [save names](saves_names), it is synced, then renamed, and then its directory is synced.
//!
//! Some tools rename a file that has the bytes of one which they would restore. So before each rename the bearer's bytes differ,
//! durably, from all that it had under earlier witnesses. A new head sees to that. Since a close blanks the head, the file also
//! grows by a byte in each run, and at each witness that it does not bear. It never shrinks.
//!
//! If the bearer's head is damaged, the copy stands in. The marker's name gives away a copy that is behind, as it does any witness.

use std::io::{self, Read};
use std::path::Path;

use seamline_platform::fs::{File, FileExt};

use super::head::FRAME_SECTOR;
use super::marker::Mark;
use super::sector::{self, BLANK, SECTOR_BYTES, SectorFile};
use super::{open_private, purge};

#[derive(Debug)]
pub(super) struct Bearer {
    pub sectors: SectorFile,
    /// That of the last witness which this run has saved here, and copied.
    pub mark: Option<Mark>,
}

impl Bearer {
    /// Also returns its bytes, as a power cut would leave them.
    pub fn open(marker_path: &Path) -> io::Result<(Self, Vec<u8>)> {
        let (mut file, mut bytes) = (open_private(marker_path)?, Vec::new());
        if file.metadata()?.len() > 0 {
            sector::settle(&file)?;
            file.read_to_end(&mut bytes)?;
        }
        Ok((Self { sectors: SectorFile::after_head(file, &bytes), mark: None }, bytes))
    }

    /// Adds a byte, which takes no room. The next sync saves it.
    pub fn lengthen(&self) -> io::Result<()> {
        self.sectors.file.set_len(self.sectors.file.metadata()?.len() + 1)
    }

    /// Empties it durably, but for its length.
    pub fn erase(&mut self) -> io::Result<()> {
        self.mark = None;
        let bytes = self.sectors.file.metadata()?.len();
        self.sectors.erase(FRAME_SECTOR)?;
        self.sectors.file.set_len(bytes)
    }

    /// Has it testify to nothing, with no sync. The witness's own file must have the last witness, durably.
    pub fn blank_head(&mut self) -> io::Result<()> {
        self.mark = None;
        self.sectors.file.write_all_at(&[0; SECTOR_BYTES], 0)
    }

    pub fn has_frames(&self) -> io::Result<bool> {
        Ok(!purge::zeros_over(&self.sectors.file, FRAME_SECTOR)?.is_empty())
    }

    /// Overwrites its frames durably. The witness's own file must have a later witness, or this head be blank, durably.
    pub fn blank_frames(&mut self) -> io::Result<()> {
        let zeros = purge::zeros_over(&self.sectors.file, FRAME_SECTOR)?;
        if !zeros.is_empty() {
            self.sectors.write(FRAME_SECTOR, BLANK, &zeros)?;
            self.sectors.sync()?;
        }
        Ok(())
    }
}

/// Whether the `fsync` of a file in this directory is known to save that file's new name. POSIX does not promise it.
///
/// `scripts/power-cuts` has checked ext4, XFS and btrfs. Nothing on tmpfs outlives a power cut, so no further sync saves more
/// there. An overlay does not say what is under it.
#[cfg(target_os = "linux")]
pub(super) fn saves_names(directory: &File) -> bool {
    const EXT4: u32 = 0xef53;
    const XFS: u32 = 0x5846_5342;
    const BTRFS: u32 = 0x9123_683e;
    const TMPFS: u32 = 0x0102_1994;

    #[cfg(test)]
    if std::env::var_os(super::bearer_tests::AS_IF_UNCHECKED).is_some() {
        return false;
    }
    rustix::fs::fstatfs(directory).is_ok_and(|it| [EXT4, XFS, BTRFS, TMPFS].contains(&(it.f_type as u32)))
}

#[cfg(not(target_os = "linux"))]
pub(super) fn saves_names(_directory: &File) -> bool {
    false
}
