//! Reading the rows of a damaged database straight from its pages, as <https://sqlite.org/fileformat.html> lays them out.
//!
//! SQLite finds a row only through the pages above it, so to SQLite one lost page can mean all rows. Here a lost page
//! costs just the rows that were on it. Any byte may be wrong, so the caller checks what it is given.

/// SQLite's page, which is also what a disk loses at a time.
pub(super) const PAGE_BYTES: usize = 4096;
/// The first byte of a page that has a table's rows.
const LEAF: u8 = 0x0D;
/// Where a leaf says how many rows it has, and where it lists their offsets.
const COUNT_OFFSET: usize = 3;
const OFFSETS_OFFSET: usize = 8;
/// The most and the least of a row that its leaf has. The rest is in a chain of overflow pages.
const LOCAL_BYTES_MAX: usize = PAGE_BYTES - 35;
const LOCAL_BYTES_MIN: usize = (PAGE_BYTES - 12) * 32 / 255 - 23;
/// An overflow page begins with the number of the next.
const OVERFLOW_BYTES: usize = PAGE_BYTES - size_of::<u32>();
/// A column of this type is an empty blob. Each further byte adds two.
const EMPTY_BLOB: usize = 12;

/// The last column of every row, in any table, that ends with a blob. The file has so many `pages`.
pub(super) fn last_columns(
    pages: usize,
    read_page: &impl Fn(usize) -> Vec<u8>,
) -> impl Iterator<Item = Vec<u8>> {
    let leaves = (0..pages).map(read_page).filter(|page| page.first() == Some(&LEAF));
    leaves.flat_map(move |leaf| {
        let cells = Vec::from_iter(cells(&leaf).map(|cell| leaf.len() - cell.len()));
        cells.into_iter().filter_map(move |at| last_column(row(&leaf[at..], pages, read_page)?))
    })
}

/// Each row's bytes, to the end of its page.
fn cells(leaf: &[u8]) -> impl Iterator<Item = &[u8]> {
    let number_at = |at: usize| Some(usize::from(u16::from_be_bytes(*leaf.get(at..)?.first_chunk()?)));
    let count = number_at(COUNT_OFFSET).unwrap_or(0);
    (0..count).filter_map(move |index| leaf.get(number_at(OFFSETS_OFFSET + 2 * index)?..))
}

fn row(mut cell: &[u8], pages: usize, read_page: impl Fn(usize) -> Vec<u8>) -> Option<Vec<u8>> {
    let bytes = take_number(&mut cell).filter(|bytes| *bytes <= pages.saturating_mul(PAGE_BYTES))?;
    let _rowid = take_number(&mut cell)?;
    if bytes <= LOCAL_BYTES_MAX {
        return Some(cell.get(..bytes)?.to_vec());
    }
    let fitting = LOCAL_BYTES_MIN + (bytes - LOCAL_BYTES_MIN) % OVERFLOW_BYTES;
    let local_bytes = if fitting <= LOCAL_BYTES_MAX { fitting } else { LOCAL_BYTES_MIN };
    let (local, link) = cell.split_at_checked(local_bytes)?;
    let (mut row, mut link) = (local.to_vec(), *link.first_chunk()?);
    while row.len() < bytes {
        let index = (u32::from_be_bytes(link) as usize).checked_sub(1).filter(|index| *index < pages)?;
        let page = Some(read_page(index)).filter(|page| page.len() == PAGE_BYTES)?;
        link = *page.first_chunk()?;
        row.extend(&page[link.len()..]);
    }
    row.truncate(bytes);
    Some(row)
}

/// A row is the length of its header, the type of each column, and then the columns.
fn last_column(mut row: Vec<u8>) -> Option<Vec<u8>> {
    let mut header = row.get(..take_number(&mut &row[..])?)?;
    let last_type = std::iter::from_fn(|| take_number(&mut header)).last()?;
    let bytes = last_type.checked_sub(EMPTY_BLOB)? / 2;
    Some(row.split_off(row.len().checked_sub(bytes)?))
}

/// Seven bits a byte, the highest first. No number that matters here needs the ninth byte, which differs.
fn take_number(bytes: &mut &[u8]) -> Option<usize> {
    let last = bytes.iter().take(8).position(|byte| byte & 0x80 == 0)?;
    let digits = bytes.split_off(..=last)?;
    usize::try_from(digits.iter().fold(0, |number, digit| number << 7 | u64::from(digit & 0x7F))).ok()
}
