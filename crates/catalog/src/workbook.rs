//! Reading a catalog that was saved as a workbook: xlsx, xls or ods. A line is a row of the sheet.

use std::io::{Cursor, Read, read_to_string};

use calamine::{Reader as _, SheetType, SheetVisible, Sheets, open_workbook_auto_from_rs};

use crate::columns::Reader;
use crate::sheet::Sheet;
use crate::survey::{self, Survey};
use crate::{Catalog, Error};

/// How a zip archive (xlsx, ods) and a compound file (xls) begin.
const SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];
/// How much is read of the part of an xlsx file that lists its sheets and settings.
const SETTINGS_BYTES_MAX: u64 = 1 << 20;

pub fn is_workbook(file: &[u8]) -> bool {
    SIGNATURES.iter().any(|signature| file.starts_with(signature))
}

/// Reads the chosen sheet, or else the one visible sheet that has a header.
pub fn read(file: &[u8], chosen: Option<&str>) -> Result<Catalog, Error> {
    let surveys = survey::all(file)?;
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
        let cells = cells_of(&mut workbook, &sheet.name, file, &surveys).map_err(unreadable)?;
        let mut reader = Reader::new(None);
        let outcome = cells.read_into(&mut reader);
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

fn cells_of(
    workbook: &mut Sheets<Cursor<&[u8]>>,
    name: &str,
    file: &[u8],
    surveys: &[Survey],
) -> Result<Sheet, calamine::Error> {
    let survey = workbook.sheets_metadata().iter().zip(surveys).find(|(sheet, _)| sheet.name == name);
    let survey = survey.map(|(_, survey)| survey).ok_or(calamine::Error::Msg("a sheet is damaged"));
    Ok(match workbook {
        Sheets::Xlsx(xlsx) => Sheet::of_xlsx(xlsx, name, asks_to_be_calculated(file) == Some(true))?,
        Sheets::Xls(xls) => Sheet::of_range(&xls.worksheet_range(name)?, &survey?.formatted)
            .merged(&xls.merge_cells_by_sheet_name(name)?),
        ods => {
            let Survey { formatted, merged, .. } = survey?;
            Sheet::of_range(&ods.worksheet_range(name)?, formatted).merged(merged)
        }
    })
}

fn asks_to_be_calculated(xlsx: &[u8]) -> Option<bool> {
    let mut archive = zip::ZipArchive::new(Cursor::new(xlsx)).ok()?;
    let settings = read_to_string(archive.by_name("xl/workbook.xml").ok()?.take(SETTINGS_BYTES_MAX)).ok()?;
    Some(settings.contains(r#"fullCalcOnLoad="1""#))
}

fn unreadable(error: calamine::Error) -> Error {
    Error::File(format!(
        "the file is not a readable workbook, or has a password: save it as xlsx or CSV ({error})"
    ))
}
