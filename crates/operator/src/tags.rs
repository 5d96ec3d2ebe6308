//! The list of the tags that a cluster's directory has given out, so that no two of its devices share one.
//!
//! A tag has only 35 bits of a device's id, and some two of 18,000 random ones are equal with a chance of 0.3%. So an id
//! is drawn again if its tag is on the list. It is on the disk before its token exists. Ids stay random, so a directory
//! whose list is old or lost is no worse off than with none. Two copies of a directory can give out one tag. One site then
//! enrols only the first of the two devices, and two sites raise an alarm.
//!
//! A command that enrols a device of its own draws a tag too.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read, Write};
use std::iter::repeat_with;
use std::path::Path;

use seamline_core::DeviceId;

/// Draws ids whose tags are not in the list at `path`, and adds those. Several commands may do so at once.
pub fn draw_devices(path: &Path, count: usize, draw: impl FnMut() -> DeviceId) -> io::Result<Vec<DeviceId>> {
    let mut file = File::options().read(true).append(true).create(true).open(path)?;
    file.lock()?;
    let mut list = Vec::new();
    file.read_to_end(&mut list)?;
    let mut taken: HashSet<_> = String::from_utf8_lossy(&list).lines().map(str::to_owned).collect();
    let devices: Vec<_> = repeat_with(draw).filter(|device| taken.insert(device.tag())).take(count).collect();
    // The line break comes first, so that a line which a crash cut short spoils no other.
    let lines: String = devices.iter().map(|device| format!("\n{}", device.tag())).collect();
    file.write_all(lines.as_bytes())?;
    file.unlock()?;
    file.sync_all()?;
    if let Some(directory) = path.parent().filter(|_| list.is_empty()) {
        File::open(directory)?.sync_all()?;
    }
    Ok(devices)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many random ids would have about twelve such pairs, and three quarters of them from two commands.
    #[test]
    fn no_two_devices_share_a_tag() {
        let directory = tempfile::tempdir().unwrap();
        let draw =
            || draw_devices(&directory.path().join("tags"), 300_000, || DeviceId(rand::random())).unwrap();
        let devices =
            std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(draw)).map(|it| it.join().unwrap()));
        let tags: HashSet<_> = devices.iter().flatten().map(|device| device.tag()).collect();
        assert_eq!(tags.len(), 1_200_000, "some share a tag");
    }
}
