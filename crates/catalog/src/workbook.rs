//! Reading a catalog that was saved as a workbook: xlsx, xls or ods. A line is a row of the sheet.

use std::io::Cursor;

use calamine::{Data, Reader as _, SheetType, SheetVisible, Sheets, open_workbook_auto_from_rs};

use crate::columns::{Cell, Reader};
use crate::{Catalog, Error, extent};

/// How a zip archive (xlsx, ods) and a compound file (xls) begin.
const SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];
/// As in Excel.
const COLUMNS_MAX: usize = 16_384;

type Workbook<'a> = Sheets<Cursor<&'a [u8]>>;
/// A cell's row and column, each from 0, and its value.
type Filled = (u64, usize, Data);

pub fn is_workbook(file: &[u8]) -> bool {
    SIGNATURES.iter().any(|signature| file.starts_with(signature))
}

/// Reads the chosen sheet, or else the one visible sheet that has a header.
pub fn read(file: &[u8], chosen: Option<&str>, decimals: Option<u32>) -> Result<Catalog, Error> {
    extent::check(file)?;
    let mut workbook = open_workbook_auto_from_rs(Cursor::new(file)).map_err(unreadable)?;
    if let Sheets::Xlsb(_) = workbook {
        return Err(Error::File("the file is a binary workbook (xlsb): save it as xlsx or CSV".into()));
    }
    let sheets = Vec::from_iter(
        workbook.sheets_metadata().iter().filter(|it| it.typ == SheetType::WorkSheet).cloned(),
    );
    let is_wanted = |sheet: &&calamine::Sheet| match chosen {
        Some(name) => sheet.name == name,
        None => sheet.visible == SheetVisible::Visible,
    };
    let mut outcomes = Vec::new();
    for sheet in sheets.iter().filter(is_wanted) {
        let cells = filled_cells(&mut workbook, &sheet.name).map_err(unreadable)?;
        let mut reader = Reader::new('.', decimals);
        let outcome =
            cells.chunk_by(|one, next| one.0 == next.0).try_for_each(|row| take_row(&mut reader, row));
        outcomes.push((reader.has_header(), &sheet.name, outcome.and_then(|()| reader.finish())));
    }
    if outcomes.iter().any(|(has_header, ..)| *has_header) {
        outcomes.retain(|(has_header, ..)| *has_header);
    } else {
        outcomes.truncate(1);
    }
    if outcomes.len() > 1 {
        let names = Vec::from_iter(outcomes.iter().map(|(_, name, _)| name));
        return Err(Error::File(format!(
            "the sheets {names:?} each have a catalog: choose one with --sheet"
        )));
    }
    let Some((_, name, outcome)) = outcomes.pop() else {
        let names = Vec::from_iter(sheets.iter().map(|sheet| &sheet.name));
        return Err(Error::File(format!("choose one of the sheets {names:?} with --sheet")));
    };
    let mut catalog = outcome?;
    if sheets.len() > 1 {
        catalog.notes.push(format!("Only the sheet {name:?} was read."));
    }
    Ok(catalog)
}

fn filled_cells(workbook: &mut Workbook<'_>, sheet: &str) -> Result<Vec<Filled>, calamine::Error> {
    let mut cells = Vec::new();
    if let Sheets::Xlsx(xlsx) = workbook {
        // Cell by cell, since a range is a full rectangle: one stray cell in the far corner would take 500 GB.
        let mut reader = xlsx.worksheet_cells_reader(sheet)?;
        while let Some(cell) = reader.next_cell()? {
            let (row, column) = cell.get_position();
            cells.push((row.into(), column as usize, cell.get_value().clone().into()));
        }
    } else {
        let range = workbook.worksheet_range(sheet)?;
        let (top, left) = range.start().unwrap_or_default();
        let place = |(row, column, value): (usize, usize, &Data)| {
            (u64::from(top) + row as u64, left as usize + column, value.clone())
        };
        cells.extend(range.used_cells().map(place));
    }
    cells.retain(|(_, column, value)| *column < COLUMNS_MAX && *value != Data::Empty);
    cells.sort_by_key(|&(row, column, _)| (row, column));
    Ok(cells)
}

fn take_row(reader: &mut Reader, row: &[Filled]) -> Result<(), Error> {
    let texts = Vec::from_iter(row.iter().map(|(.., value)| value.to_string()));
    let mut cells = Vec::new();
    for ((_, column, value), text) in row.iter().zip(&texts) {
        cells.resize(*column, Cell::Text(""));
        cells.push(match value {
            Data::DateTime(_) | Data::DateTimeIso(_) | Data::DurationIso(_) => {
                Cell::Unusable("is a date or a time: format the cell as text, and type it again")
            }
            Data::Error(_) => Cell::Unusable("is a formula that failed"),
            _ => Cell::Text(text),
        });
    }
    reader.take(row[0].0 + 1, &cells)
}

fn unreadable(error: calamine::Error) -> Error {
    Error::File(format!(
        "the file is not a readable workbook, or has a password: save it as xlsx or CSV ({error})"
    ))
}
