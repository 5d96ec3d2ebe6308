//! Reading a catalog that was saved as text.

use encoding_rs::{Encoding, UTF_8};

use crate::columns::{Cell, HEADER_LINES_MAX, Reader, is_header};
use crate::{Catalog, Error};

/// The file's delimiter is the first of these with which it has a header.
const DELIMITERS: [u8; 4] = *b",;\t|";

pub fn read(file: &[u8], encoding: Option<&str>) -> Result<Catalog, Error> {
    let text = decode(file, encoding)?;
    let has_header = |&delimiter: &u8| {
        let first_records = csv_reader(&text, delimiter).into_records().take(HEADER_LINES_MAX as usize);
        first_records.flatten().any(|record| is_header(record.iter()))
    };
    let delimiter = DELIMITERS.into_iter().find(has_header).unwrap_or(b',');
    let mut reader = Reader::new(Some(delimiter.into()));
    let (mut records, mut record) = (csv_reader(&text, delimiter), csv::StringRecord::new());
    // The csv crate's own line numbers leave out blank lines before a record.
    let (mut line, mut offset) = (1, 0);
    while records.read_record(&mut record).map_err(|error| Error::File(error.to_string()))? {
        let end = records.position().byte() as usize;
        let written = text[offset..end].trim_start_matches('\n');
        line += (end - offset - written.len()) as u64;
        check_quotes(written, &record, delimiter.into())
            .map_err(|reason| Error::Line { line, reason: reason.into() })?;
        reader.take(line, &Vec::from_iter(record.iter().map(Cell::Text)), &[], written)?;
        line += line_breaks(written);
        offset = end;
    }
    reader.finish()
}

/// The file's text, with each line ended by a line feed alone.
fn decode(file: &[u8], name: Option<&str>) -> Result<String, Error> {
    let named = |name: &str| {
        Encoding::for_label_no_replacement(name.as_bytes()).ok_or_else(|| {
            Error::File(format!("{name:?} is not the name of an encoding, as windows-1252 is"))
        })
    };
    let (text, encoding, _) = name.map_or(Ok(UTF_8), named)?.decode(file);
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let Some(offset) = text.find([char::REPLACEMENT_CHARACTER, '\0']) else { return Ok(text) };
    let reason = format!(
        "the text is not {}: save the file as CSV UTF-8 or xlsx, or name its encoding, as in --encoding windows-1252",
        encoding.name()
    );
    Err(Error::Line { line: 1 + line_breaks(&text[..offset]), reason })
}

fn csv_reader(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    csv::ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .delimiter(delimiter)
        .from_reader(text.as_bytes())
}

/// The csv crate accepts any quoting, so a stray quote would swallow the lines after it, or become part of a name.
fn check_quotes(written: &str, record: &csv::StringRecord, delimiter: char) -> Result<(), &'static str> {
    let ditto_column = |line: &str| line.split(delimiter).position(|cell| cell.trim() == "\"");
    let dittos = Vec::from_iter(written.lines().filter_map(ditto_column));
    if record.iter().any(|cell| cell.contains('\n')) && written.matches('"').count() % 2 == 1 {
        Err("a quote (\") is opened and never closed")
    } else if dittos.windows(2).any(|pair| pair[0] == pair[1])
        || record.iter().any(|cell| cell.chars().eq([delimiter]))
    {
        Err(
            "a quote (\") alone in a cell takes in all up to the next one: write the value in place of a ditto mark",
        )
    } else if record.iter().any(|cell| cell.starts_with(' ') && cell.trim_start().starts_with('"')) {
        Err("a cell has a space before its opening quote (\"): remove the space")
    } else {
        Ok(())
    }
}

fn line_breaks(text: &str) -> u64 {
    text.matches('\n').count() as u64
}
