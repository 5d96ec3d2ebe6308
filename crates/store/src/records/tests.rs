//! Logs in real files, with each byte damaged in turn.

use std::fs;
use std::path::{Path, PathBuf};

use super::*;
use crate::storage::Folder;

const RECORD_BYTES: usize = FRAME_BYTES + 4;
const FILE_BYTES: usize = HEADER_BYTES + 3 * RECORD_BYTES;

fn open(path: &Path) -> Result<(Records, Vec<u8>)> {
    let mut replayed = Vec::new();
    let records = Records::open(Volume::Lanes, Box::new(Folder::open(path.into())?), |record| {
        replayed.push(record.body[0]);
        Ok(())
    })?;
    Ok((records, replayed))
}

/// Writes records 1 to 3 to one file and 4 to 6 to the next, and returns the files.
fn write_two_files(path: &Path) -> Result<[PathBuf; 2]> {
    let (mut records, _) = open(path)?;
    (1..=3).try_for_each(|byte| records.append(&[byte; 4]).map(drop))?;
    records.start_file()?;
    (4..=6).try_for_each(|byte| records.append(&[byte; 4]).map(drop))?;
    let mut files: Vec<_> = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()).collect();
    files.sort();
    Ok(files.try_into().unwrap())
}

fn check_all(records: &Records) -> Result<()> {
    let mut unchecked = records.unchecked();
    while !records.check(&mut unchecked, 30)? {}
    Ok(())
}

/// Harms one file, and checks what survives, whether that counts as damage, and that the log goes on.
fn assert_survivors(
    file: usize,
    harm: impl Fn(&mut Vec<u8>),
    lost: Range<u8>,
    is_damage: bool,
) -> Result<()> {
    let directory = tempfile::tempdir().unwrap();
    let path = &write_two_files(directory.path())?[file];
    let mut bytes = fs::read(path).unwrap();
    harm(&mut bytes);
    fs::write(path, bytes).unwrap();

    let mut expected: Vec<u8> = (1..=6).filter(|byte| !lost.contains(byte)).collect();
    let (mut records, replayed) = open(directory.path())?;
    assert_eq!((&replayed, records.gaps().count() > 0), (&expected, is_damage));
    records.append(&[9])?;
    check_all(&records)?;
    drop(records);
    expected.push(9);
    assert_eq!(open(directory.path())?.1, expected);
    Ok(())
}

/// The first record of a file that does not end before an offset.
fn record_at(file: usize, offset: usize) -> u8 {
    (1 + 3 * file + offset.saturating_sub(HEADER_BYTES) / RECORD_BYTES) as u8
}

#[test]
fn a_flipped_bit_costs_one_record_at_most_and_is_known_as_damage() -> Result<()> {
    for (file, at) in (0..FILE_BYTES).flat_map(|at| [(0, at), (1, at)]) {
        let lost = record_at(file, at)..record_at(file, at) + u8::from(at >= HEADER_BYTES);
        assert_survivors(file, |bytes| bytes[at] ^= 0x10, lost, true)?;
    }
    Ok(())
}

#[test]
fn a_tail_that_is_cut_or_zeroed_is_damage_only_in_a_file_before_the_last() -> Result<()> {
    for (file, at) in (0..FILE_BYTES).flat_map(|at| [(0, at), (1, at)]) {
        let lost = record_at(file, at)..record_at(file, FILE_BYTES);
        assert_survivors(file, |bytes| bytes.truncate(at), lost.clone(), file == 0)?;
        let zero_the_rest = |bytes: &mut Vec<u8>| {
            bytes.truncate(at);
            bytes.resize(512, 0);
        };
        assert_survivors(file, zero_the_rest, lost, file == 0)?;
    }
    Ok(())
}

#[test]
fn a_check_finds_any_byte_that_is_flipped_or_cut_off_while_the_log_is_open() -> Result<()> {
    let directory = tempfile::tempdir().unwrap();
    let [first, _] = write_two_files(directory.path())?;
    let (records, intact) = (open(directory.path())?.0, fs::read(&first).unwrap());
    let check = |bytes: &[u8]| {
        fs::write(&first, bytes).unwrap();
        check_all(&records)
    };
    for at in 0..intact.len() {
        let mut flipped = intact.clone();
        flipped[at] ^= 0x10;
        assert!(matches!(check(&flipped), Err(DiskError::Damaged(..))));
        assert!(matches!(check(&intact[..at]), Err(DiskError::Damaged(..))));
    }
    check(&intact)
}

#[test]
fn a_file_from_another_release_is_refused_and_left_alone() -> Result<()> {
    let directory = tempfile::tempdir().unwrap();
    let [first, _] = write_two_files(directory.path())?;
    let [length, version] = [4u32, 99].map(u32::to_le_bytes);
    let header = [length, crc32c::crc32c([length, version].as_flattened()).to_le_bytes(), version].concat();
    fs::write(&first, &header).unwrap();
    assert_eq!(open(directory.path()).err(), Some(DiskError::UnknownVersion(Volume::Lanes, 99)));
    assert_eq!(fs::read(first).unwrap(), header);
    Ok(())
}
