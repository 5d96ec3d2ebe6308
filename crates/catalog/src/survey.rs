//! What calamine does not tell of the sheets of an xls or ods file: their extent, formatted numbers and merged cells.
//!
//! calamine reads every sheet of those into a full rectangle as it opens the file. So a small file with one stray cell in a
//! far corner would take gigabytes, and is refused here first.

use std::collections::BTreeMap;
use std::io::{BufReader, Cursor, Read};
use std::rc::Rc;

use calamine::Dimensions;
use quick_xml::events::{BytesStart, Event};

use crate::Error;
use crate::look::Look;

/// Of all sheets together. A sheet of a million rows can then have ten columns.
const CELLS_MAX: u64 = 10_500_000;
const STYLES_BYTES_MAX: u64 = 64 << 20;
const EMBEDDED_TEXT: &str = "number:embedded-text";

/// The xls records that list the sheets, the formats of numbers, and the styles.
const SHEET: u16 = 0x0085;
const FORMAT: u16 = 0x041E;
const STYLE: u16 = 0x00E0;
/// Those that hold a value, and start with its row, column and style.
const CELLS: [u16; 7] = [0x0006, 0x00D6, 0x00FD, 0x0203, 0x0204, 0x0205, 0x027E];
/// A run of numbers, which ends with its last column.
const RUN: u16 = 0x00BD;

#[derive(Default)]
pub struct Survey {
    extent: Extent,
    /// Filled cells that show a number in another way than as its plain digits.
    pub formatted: Vec<(Dimensions, Rc<Look>)>,
    /// Those of an ods file. calamine has those of an xls file.
    pub merged: Vec<Dimensions>,
}

/// How far a sheet's filled cells reach.
#[derive(Default, Clone, Copy)]
struct Extent {
    rows: u64,
    columns: u64,
}

/// One for each sheet, in the workbook's order. An xlsx file has none.
pub fn all(file: &[u8]) -> Result<Vec<Survey>, Error> {
    let mut sheets = Vec::new();
    survey_xls(file, &mut sheets);
    survey_ods(file, &mut sheets);
    let extents = || sheets.iter().map(|sheet| sheet.extent);
    let cells = extents().map(|extent| extent.cells()).fold(0, u64::saturating_add);
    match extents().max_by_key(Extent::cells).filter(|_| cells > CELLS_MAX) {
        None => Ok(sheets),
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

fn survey_xls(file: &[u8], sheets: &mut Vec<Survey>) -> Option<()> {
    let (mut compound, mut records) = (cfb::CompoundFile::open(Cursor::new(file)).ok()?, Vec::new());
    let name = ["Workbook", "Book"].into_iter().find(|name| compound.is_stream(name))?;
    compound.open_stream(name).ok()?.read_to_end(&mut records).ok()?;
    let word = |bytes: &[u8], at: usize| Some(u16::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
    let mut rest = &records[..];
    let (mut sheets_by_offset, mut current) = (BTreeMap::new(), 0);
    let (mut formats, mut styles) = (BTreeMap::new(), Vec::new());
    loop {
        current = sheets_by_offset.get(&(records.len() - rest.len())).copied().unwrap_or(current);
        let (kind, length) = (word(rest, 0)?, usize::from(word(rest, 2)?));
        let (body, after) = rest[4..].split_at_checked(length)?;
        rest = after;
        match kind {
            SHEET => {
                sheets_by_offset.insert(u32::from_le_bytes(*body.first_chunk()?) as usize, sheets.len());
                sheets.push(Survey::default());
            }
            FORMAT => _ = formats.insert(word(body, 0)?, Rc::new(Look::of_format(&format_code(body)))),
            STYLE => styles.push(word(body, 2)?),
            _ if kind == RUN || CELLS.contains(&kind) => {
                let (sheet, row, first) = (sheets.get_mut(current)?, word(body, 0)?, word(body, 2)?);
                let last = if kind == RUN { word(body, length.checked_sub(2)?)? } else { first };
                sheet.extent.reach(u64::from(row) + 1, u64::from(last) + 1);
                for (column, style_at) in (first..=last).zip((4..).step_by(6)) {
                    let format = styles.get(usize::from(word(body, style_at)?));
                    let look = format.map(|&it| {
                        Rc::clone(formats.entry(it).or_insert_with(|| Look::of_built_in(it).into()))
                    });
                    if let Some(look) = look.filter(|look| **look != Look::GENERAL) {
                        let cell = (row.into(), column.into());
                        sheet.formatted.push((Dimensions { start: cell, end: cell }, look));
                    }
                }
            }
            _ => {}
        }
    }
}

/// The code in a record of a format. Its letters have one byte each, or two, and before Excel 97 no flag says which.
fn format_code(body: &[u8]) -> String {
    let (encoding, letters) = match body {
        [_, _, _, 0 | 1, 1, letters @ ..] => (encoding_rs::UTF_16LE, letters),
        [_, _, _, 0 | 1, 0, letters @ ..] | [_, _, _, letters @ ..] => (encoding_rs::WINDOWS_1252, letters),
        _ => return String::new(),
    };
    encoding.decode_without_bom_handling(letters).0.into_owned()
}

fn survey_ods(file: &[u8], sheets: &mut Vec<Survey>) -> Option<()> {
    let mut archive = zip::ZipArchive::new(Cursor::new(file)).ok()?;
    // If any format writes text among a number's digits, `4.550` need not be thousands. Formats precede the cells.
    let mut styles = String::new();
    _ = archive.by_name("styles.xml").map(|it| it.take(STYLES_BYTES_MAX).read_to_string(&mut styles));
    let mut has_embedded_text = styles.contains(EMBEDDED_TEXT);
    let mut xml = quick_xml::Reader::from_reader(BufReader::new(archive.by_name("content.xml").ok()?));
    xml.config_mut().check_end_names = false;
    let (mut top, mut rows, mut columns, mut buffer) = (0_u64, 0_u64, 0_u64, Vec::new());
    // The number whose text comes next, and the cells that have it.
    let mut number: Option<(String, Dimensions)> = None;
    let mut shown = String::new();
    loop {
        buffer.clear();
        let tag = match xml.read_event_into(&mut buffer).ok()? {
            Event::Start(tag) | Event::Empty(tag) => tag,
            Event::Text(text) if number.is_some() => {
                shown.push_str(&text);
                continue;
            }
            // The only entity that can be among a number's digits.
            Event::GeneralRef(_) if number.is_some() => {
                shown.push('\'');
                continue;
            }
            Event::End(tag) if tag.name().0 == "text:p" => {
                let shown = std::mem::take(&mut shown);
                let shown = shown.trim();
                if let Some((stored, area)) =
                    number.take().filter(|(stored, _)| !shown.is_empty() && stored != shown)
                {
                    // That Arabic mark is only ever a decimal one.
                    let shown = if has_embedded_text { &shown.replace('.', "٫") } else { shown };
                    sheets.last_mut()?.formatted.push((area, Look::of_text(&stored, shown).into()));
                }
                continue;
            }
            Event::Eof => return Some(()),
            _ => continue,
        };
        match tag.name().0 {
            "table:table" => {
                sheets.push(Survey::default());
                rows = 0;
            }
            EMBEDDED_TEXT => has_embedded_text = true,
            "office:annotation" => _ = xml.read_to_end_into(tag.name(), &mut Vec::new()).ok()?,
            "table:table-row" => {
                top = rows;
                rows = rows.saturating_add(repeats(&tag, "table:number-rows-repeated"));
                columns = 0;
            }
            "table:table-cell" | "table:covered-table-cell" => {
                let (sheet, left) = (sheets.last_mut()?, columns);
                columns = columns.saturating_add(repeats(&tag, "table:number-columns-repeated"));
                let is_content = |key: &str| key.starts_with("office:") || key == "table:formula";
                if tag.attributes().flatten().any(|attribute| is_content(attribute.key.0)) {
                    sheet.extent.reach(rows, columns);
                }
                shown.clear();
                let stored = tag.try_get_attribute("office:value").ok().flatten();
                number =
                    stored.map(|it| it.value.into_owned()).zip(area(top, left, rows - top, columns - left));
                let [down, across] =
                    ["rows", "columns"].map(|it| repeats(&tag, &format!("table:number-{it}-spanned")));
                sheet.merged.extend(area(top, left, down, across).filter(|it| it.start != it.end));
            }
            _ => {}
        }
    }
}

fn area(top: u64, left: u64, rows: u64, columns: u64) -> Option<Dimensions> {
    let last = |first: u64, count: u64| u32::try_from(first.checked_add(count.checked_sub(1)?)?).ok();
    Some(Dimensions { start: (last(top, 1)?, last(left, 1)?), end: (last(top, rows)?, last(left, columns)?) })
}

fn repeats(tag: &BytesStart<'_>, attribute: &str) -> u64 {
    tag.try_get_attribute(attribute).ok().flatten().and_then(|it| it.value.parse().ok()).unwrap_or(1)
}
