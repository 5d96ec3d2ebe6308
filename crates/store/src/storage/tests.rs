//! What a data directory does about a format that is no longer spoken.

use tempfile::{TempDir, tempdir};

use super::*;

const OWNER: &str = "server 1";

/// A directory with a lane, whose stamp has one format, and whose cluster has reached another.
fn directory_of(stamped: Format, reached: Format) -> TempDir {
    let directory = tempdir().unwrap();
    fs::write(directory.path().join(STAMP_FILE), stamp::text(stamped.into(), OWNER)).unwrap();
    fs::create_dir(directory.path().join(LANES_FOLDER)).unwrap();
    if reached > Format::OLDEST {
        File::create(directory.path().join(format_file(reached))).unwrap();
    }
    directory
}

fn start(path: &Path, may_raise: bool) -> Result<Format, DirectoryError> {
    let mut directory = DataDirectory::lock(path, OWNER, false, may_raise)?;
    drop(directory.open().unwrap());
    Ok(directory.format())
}

#[test]
fn data_of_an_unspoken_format_is_left_alone_until_it_may_be_raised() {
    // The last is what a kill leaves between the two writes of a raise, or the two steps of `finalize`.
    for (stamped, reached) in
        [(Format::V33, Format::V33), (Format::V34, Format::V34), (Format::V35, Format::V34)]
    {
        let directory = directory_of(stamped, reached);
        let stamp = || fs::read_to_string(directory.path().join(STAMP_FILE)).unwrap();
        let verdict = start(directory.path(), false);
        assert!(matches!(verdict, Err(DirectoryError::TooOld(found)) if found == reached), "{verdict:?}");
        assert_eq!(stamp(), stamp::text(stamped.into(), OWNER));

        for may_raise in [true, true, false] {
            assert_eq!(start(directory.path(), may_raise).unwrap(), Format::SPOKEN_MIN);
            assert_eq!(stamp(), stamp::text(Format::SPOKEN_MIN.into(), OWNER));
        }
    }
}

#[test]
fn old_data_without_its_stamp_is_still_refused() {
    let directory = directory_of(Format::V33, Format::V33);
    fs::remove_file(directory.path().join(STAMP_FILE)).unwrap();
    assert!(matches!(start(directory.path(), false), Err(DirectoryError::TooOld(Format::V33))));
}

#[test]
fn an_empty_directory_starts_at_a_spoken_format_although_its_first_start_was_killed() {
    let (empty, killed) = (tempdir().unwrap(), tempdir().unwrap());
    fs::write(killed.path().join(STAMP_FILE), stamp::text(Format::SPOKEN_MIN.into(), OWNER)).unwrap();
    for directory in [empty, killed] {
        assert_eq!(start(directory.path(), false).unwrap(), Format::SPOKEN_MIN);
    }
}
