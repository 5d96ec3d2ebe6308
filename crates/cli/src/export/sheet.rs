//! One file of an export. It gets its name only when it is complete, so half an export is never taken for a cut.

use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use seamline_output::OutputFile;
use serde_json::Value;

use super::destination::Destination;

const FORMULA_STARTS: [char; 5] = ['=', '+', '-', '@', '\''];

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Csv,
    Jsonl,
}

pub struct Sheet {
    writer: Writer,
    columns: &'static [&'static str],
    is_file: bool,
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
        Ok(Self { writer, columns, is_file, progress: ProgressBar::hidden() })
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
        match &mut self.writer {
            Writer::Jsonl(writer) => writeln!(writer, "{object}")?,
            Writer::Csv(writer) => {
                for record in flatten(object) {
                    writer.write_record(self.columns.iter().map(|&column| cell(&record[column])))?;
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
        Value::String(text) if text.trim_start().starts_with(FORMULA_STARTS) => format!("'{text}"),
        Value::String(text) => text.clone(),
        other => other.to_string(),
    }
}
