//! The file that says which format a data directory has, and whose it is.
//!
//! It has a checksum, because the cures differ: another release's or another server's data must be left alone, while
//! a damaged stamp can be deleted. Its own layout must never change, since every release has to read it.

use seamline_core::Format;

use super::DirectoryError;

const TITLE: &str = "seamline server data, format ";
/// The only format whose stamp had no checksum.
const FIRST_FORMAT: u32 = 1;

pub(super) fn text(format: u32, owner: &str) -> String {
    let lines = format!("{TITLE}{format}\n{owner}\n");
    if format == FIRST_FORMAT {
        return lines;
    }
    format!("{lines}checksum {:08x}\n", crc32c::crc32c(lines.as_bytes()))
}

/// The format of a stamp that `claimant` may use.
pub(super) fn check(stamp: &str, claimant: &str) -> Result<Format, DirectoryError> {
    let (number, owner) = parse(stamp).ok_or_else(|| DirectoryError::DamagedStamp(claimant.to_owned()))?;
    let format = Format::try_from(number).map_err(|_| DirectoryError::OtherFormat(number))?;
    if owner != claimant {
        return Err(DirectoryError::WrongOwner { owner: owner.to_owned(), claimant: claimant.to_owned() });
    }
    Ok(format)
}

/// The format and the owner of a stamp that is intact.
fn parse(stamp: &str) -> Option<(u32, &str)> {
    let mut lines = stamp.lines();
    let format = lines.next()?.strip_prefix(TITLE)?.parse().ok()?;
    let owner = lines.next()?;
    (stamp == text(format, owner)).then_some((format, owner))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_data_of_the_format_before_is_taken() {
        assert_eq!(check(&text(33, "server 1"), "server 1").unwrap(), Format::V33);
    }

    #[test]
    fn damage_is_never_taken_for_another_format_or_owner() {
        let intact = text(Format::LATEST.into(), "server 1").into_bytes();
        for at in 0..intact.len() {
            let flipped =
                (0..8).map(|bit| [&intact[..at], &[intact[at] ^ 1 << bit], &intact[at + 1..]].concat());
            for damaged in flipped.chain([intact[..at].to_vec()]) {
                let verdict = check(&String::from_utf8_lossy(&damaged), "server 1");
                assert!(matches!(verdict, Err(DirectoryError::DamagedStamp(_))), "at {at}: {verdict:?}");
            }
        }
    }

    #[test]
    fn an_earlier_or_a_later_format_is_named() {
        for format in [FIRST_FORMAT, u32::from(Format::OLDEST) - 1, u32::from(Format::LATEST) + 1] {
            let verdict = check(&text(format, "server 1"), "server 1");
            assert!(matches!(verdict, Err(DirectoryError::OtherFormat(found)) if found == format));
        }
    }
}
