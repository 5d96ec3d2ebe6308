//! Measuring the sheets of an xls or ods file before it is opened.
//!
//! calamine reads every sheet of those into a full rectangle as it opens the file. So a small file with one stray cell in a
//! far corner would take gigabytes. A file that cannot be measured is left for calamine to refuse.

use std::io::{BufReader, Cursor, Read};

use quick_xml::events::{BytesStart, Event};

use crate::Error;

/// Of all sheets together. A sheet of a million rows can then have ten columns.
const CELLS_MAX: u64 = 10_500_000;

/// The xls records that begin and end a sheet, or a chart inside one.
const BEGIN: u16 = 0x0809;
const END: u16 = 0x000A;
/// Those that hold a value, and start with its row and column.
const CELLS: [u16; 7] = [0x0006, 0x00D6, 0x00FD, 0x0203, 0x0204, 0x0205, 0x027E];
/// A run of numbers, which ends with its last column.
const RUN: u16 = 0x00BD;

/// How far a sheet's filled cells reach.
#[derive(Default, Clone, Copy)]
struct Extent {
    rows: u64,
    columns: u64,
}

pub fn check(file: &[u8]) -> Result<(), Error> {
    let mut sheets = Vec::new();
    measure_xls(file, &mut sheets);
    measure_ods(file, &mut sheets);
    let cells = sheets.iter().map(Extent::cells).fold(0, u64::saturating_add);
    match sheets.into_iter().max_by_key(Extent::cells).filter(|_| cells > CELLS_MAX) {
        None => Ok(()),
        Some(Extent { rows, columns }) => Err(Error::File(format!(
            "the sheets span over {CELLS_MAX} cells, and one reaches row {rows} and column {columns}: delete any stray \
             cell there, or save the file as xlsx or CSV"
        ))),
    }
}

impl Extent {
    fn cells(&self) -> u64 {
        self.rows.saturating_mul(self.columns)
    }

    fn reach(&mut self, rows: u64, columns: u64) {
        *self = Self { rows: self.rows.max(rows), columns: self.columns.max(columns) };
    }
}

fn measure_xls(file: &[u8], sheets: &mut Vec<Extent>) -> Option<()> {
    let (mut compound, mut records) = (cfb::CompoundFile::open(Cursor::new(file)).ok()?, Vec::new());
    let name = ["Workbook", "Book"].into_iter().find(|name| compound.is_stream(name))?;
    compound.open_stream(name).ok()?.read_to_end(&mut records).ok()?;
    let word = |bytes: &[u8], at: usize| Some(u16::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
    let (mut rest, mut depth) = (&records[..], 0_u64);
    loop {
        let (kind, length) = (word(rest, 0)?, usize::from(word(rest, 2)?));
        let (body, after) = rest[4..].split_at_checked(length)?;
        rest = after;
        match kind {
            BEGIN => {
                sheets.extend((depth == 0).then(Extent::default));
                depth += 1;
            }
            END => depth = depth.saturating_sub(1),
            _ if kind == RUN || CELLS.contains(&kind) => {
                let column = word(body, if kind == RUN { length.checked_sub(2)? } else { 2 })?;
                sheets.last_mut()?.reach(u64::from(word(body, 0)?) + 1, u64::from(column) + 1);
            }
            _ => {}
        }
    }
}

fn measure_ods(file: &[u8], sheets: &mut Vec<Extent>) -> Option<()> {
    let mut archive = zip::ZipArchive::new(Cursor::new(file)).ok()?;
    let mut xml = quick_xml::Reader::from_reader(BufReader::new(archive.by_name("content.xml").ok()?));
    xml.config_mut().check_end_names = false;
    let (mut rows, mut columns, mut buffer) = (0_u64, 0_u64, Vec::new());
    loop {
        buffer.clear();
        let tag = match xml.read_event_into(&mut buffer).ok()? {
            Event::Start(tag) | Event::Empty(tag) => tag,
            Event::Eof => return Some(()),
            _ => continue,
        };
        match tag.name().0 {
            "table:table" => {
                sheets.push(Extent::default());
                rows = 0;
            }
            "table:table-row" => {
                rows = rows.saturating_add(repeats(&tag, "table:number-rows-repeated"));
                columns = 0;
            }
            "table:table-cell" | "table:covered-table-cell" => {
                columns = columns.saturating_add(repeats(&tag, "table:number-columns-repeated"));
                let is_content = |key: &str| key.starts_with("office:") || key == "table:formula";
                if tag.attributes().flatten().any(|attribute| is_content(attribute.key.0)) {
                    sheets.last_mut()?.reach(rows, columns);
                }
            }
            _ => {}
        }
    }
}

fn repeats(tag: &BytesStart<'_>, attribute: &str) -> u64 {
    tag.try_get_attribute(attribute).ok().flatten().and_then(|it| it.value.parse().ok()).unwrap_or(1)
}
