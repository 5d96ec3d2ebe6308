//! One file of an export. It gets its name only when it is complete, so half an export is never taken for a cut.

use std::io::{BufWriter, IsTerminal, Write};
use std::path::Path;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use seamline_output::OutputFile;
use serde_json::Value;

use super::destination::Destination;
use crate::terminal::printable;

const FORMULA_STARTS: [char; 5] = ['=', '+', '-', '@', '\''];
/// A spreadsheet that is set for another country begins a cell after each of these, and sees no quotes around them.
const OTHER_DELIMITERS: [char; 4] = [';', '\t', '\n', '\r'];

/// How a table is written.
#[derive(Clone, Copy)]
pub enum Format {
    /// Laid flat, for spreadsheets.
    Csv,
    /// One JSON object a line.
    Jsonl,
}

pub struct Sheet {
    writer: Writer,
    columns: &'static [&'static str],
    is_file: bool,
    is_terminal: bool,
    /// Counts what is written.
    pub progress: ProgressBar,
}

enum Writer {
    Csv(Box<csv::Writer<Destination>>),
    Jsonl(BufWriter<Destination>),
}

impl Sheet {
    pub fn create(path: &Path, format: Option<Format>, columns: &'static [&'static str]) -> Result<Self> {
        let mut sink = Destination::open(path).with_context(|| format!("cannot write {}", path.display()))?;
        let is_file = matches!(sink, Destination::File(_));
        let is_terminal = matches!(&sink, Destination::Stream(stream) if stream.is_terminal());
        let is_named_csv = path.extension().is_some_and(|extension| extension == "csv");
        let writer = match format.unwrap_or(if is_named_csv { Format::Csv } else { Format::Jsonl }) {
            Format::Jsonl => Writer::Jsonl(BufWriter::new(sink)),
            Format::Csv => {
                // Excel reads a file as UTF-8 only by this mark. A pipe leads to a program, which may not expect one.
                if is_file {
                    write!(sink, "\u{feff}")?;
                }
                let mut writer = csv::Writer::from_writer(sink);
                writer.write_record(columns)?;
                Writer::Csv(Box::new(writer))
            }
        };
        Ok(Self { writer, columns, is_file, is_terminal, progress: ProgressBar::hidden() })
    }

    /// Whether it is a file, and not a pipe, which may lead to the terminal.
    pub fn is_file(&self) -> bool {
        self.is_file
    }

    /// Writes an object as one line of JSON, or as the CSV records that `flatten` makes of it.
    pub fn write<Records: IntoIterator<Item = Value>>(
        &mut self,
        object: Value,
        flatten: impl FnOnce(Value) -> Records,
    ) -> Result<()> {
        self.progress.inc(1);
        let shown = |text: String| if self.is_terminal { printable(&text) } else { text };
        match &mut self.writer {
            Writer::Jsonl(writer) => writeln!(writer, "{}", shown(object.to_string()))?,
            Writer::Csv(writer) => {
                for record in flatten(object) {
                    writer.write_record(self.columns.iter().map(|&column| shown(cell(&record[column]))))?;
                }
            }
        }
        Ok(())
    }

    /// Writes out what is buffered. Returns the file, if it is one, which has yet to get its name.
    pub fn close(self) -> Result<Option<OutputFile>> {
        let destination = match self.writer {
            Writer::Csv(writer) => writer.into_inner().map_err(|failure| failure.into_error())?,
            Writer::Jsonl(writer) => writer.into_inner().map_err(|failure| failure.into_error())?,
        };
        Ok(destination.into_file())
    }
}

/// Lists and objects stay JSON. Text that a spreadsheet would run as a formula gets an apostrophe in front, and
/// so does text that starts with one, so that a program can always take it off again.
fn cell(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => {
            let mut parts = text.split_inclusive(OTHER_DELIMITERS);
            let first = parts.next().map(|part| marked(part, text.trim_start_matches(is_unseen)));
            let rest =
                parts.map(|part| marked(part, part.trim_start_matches(|c: char| c == '"' || is_unseen(c))));
            first.into_iter().chain(rest).collect()
        }
        other => other.to_string().replace(';', "\\u003b"),
    }
}

fn is_unseen(character: char) -> bool {
    character.is_whitespace() || character.is_control()
}

fn marked(part: &str, start: &str) -> String {
    if start.starts_with(FORMULA_STARTS) { format!("'{part}") } else { part.to_owned() }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn no_part_of_a_cell_starts_a_formula_wherever_a_spreadsheet_splits_it() {
        for (text, written) in [
            ("Ada; Bo", "Ada; Bo"),
            (" =1", "' =1"),
            ("Ada;=6*7;", "Ada;'=6*7;"),
            ("a\t@b\n\"+c;'d", "a\t'@b\n'\"+c;''d"),
        ] {
            assert_eq!(cell(&json!(text)), written);
        }
        let customer = json!({ "name": "Ada;=6*7;\t=1" });
        assert!(!cell(&customer).contains(OTHER_DELIMITERS));
        assert_eq!(serde_json::from_str::<Value>(&cell(&customer)).ok(), Some(customer));
    }
}
