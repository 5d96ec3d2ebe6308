//! The file that says which format a data directory has, and whose it is.
//!
//! It has a checksum, because the cures differ: another release's or another server's data must be left alone, while
//! a damaged stamp can be deleted. Its own layout must never change, since every release has to read it.

use seamline_core::codec::FORMAT;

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

pub(super) fn check(stamp: &str, claimant: &str) -> Result<(), DirectoryError> {
    match parse(stamp) {
        None => Err(DirectoryError::DamagedStamp(claimant.to_owned())),
        Some((format, _)) if format != FORMAT => Err(DirectoryError::OtherFormat(format)),
        Some((_, owner)) if owner != claimant => {
            Err(DirectoryError::WrongOwner { owner: owner.to_owned(), claimant: claimant.to_owned() })
        }
        Some(_) => Ok(()),
    }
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

    /// A known bug, limits-15.
    #[test]
    #[should_panic(expected = "there is no upgrade")]
    fn the_data_of_the_format_before_is_taken() {
        check(&text(FORMAT - 1, "server 1"), "server 1").expect("there is no upgrade");
    }

    #[test]
    fn damage_is_never_taken_for_another_format_or_owner() {
        let intact = text(FORMAT, "server 1").into_bytes();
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
        for format in [FIRST_FORMAT, FORMAT - 1, FORMAT + 1] {
            let verdict = check(&text(format, "server 1"), "server 1");
            assert!(matches!(verdict, Err(DirectoryError::OtherFormat(found)) if found == format));
        }
    }
}
