//! One file of an export. It gets its name only when it is complete, so half an export is never taken for a cut.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use serde_json::Value;
use tempfile::{NamedTempFile, TempPath};

const FORMULA_STARTS: [char; 5] = ['=', '+', '-', '@', '\''];

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Csv,
    Jsonl,
}

pub struct Sheet {
    writer: Writer,
    columns: &'static [&'static str],
    /// None if it goes straight to a pipe or the like.
    draft: Option<Draft>,
    /// Counts what is written.
    pub progress: ProgressBar,
}

enum Writer {
    Csv(Box<csv::Writer<Box<dyn Write>>>),
    Jsonl(BufWriter<Box<dyn Write>>),
}

struct Draft {
    file: File,
    path: TempPath,
    final_path: PathBuf,
}

impl Sheet {
    pub fn create(path: &Path, format: Option<Format>, columns: &'static [&'static str]) -> Result<Self> {
        let (mut sink, draft) = open(path).with_context(|| format!("cannot write {}", path.display()))?;
        let is_named_csv = path.extension().is_some_and(|extension| extension == "csv");
        let writer = match format.unwrap_or(if is_named_csv { Format::Csv } else { Format::Jsonl }) {
            Format::Jsonl => Writer::Jsonl(BufWriter::new(sink)),
            Format::Csv => {
                // Excel reads a file as UTF-8 only by this mark. A pipe leads to a program, which may not expect one.
                if draft.is_some() {
                    write!(sink, "\u{feff}")?;
                }
                let mut writer = csv::Writer::from_writer(sink);
                writer.write_record(columns)?;
                Writer::Csv(Box::new(writer))
            }
        };
        Ok(Self { writer, columns, draft, progress: ProgressBar::hidden() })
    }

    /// Whether it is a file, and not a pipe, which may lead to the terminal.
    pub fn is_file(&self) -> bool {
        self.draft.is_some()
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

    pub fn finish(self) -> Result<()> {
        match self.writer {
            Writer::Csv(mut writer) => writer.flush()?,
            Writer::Jsonl(mut writer) => writer.flush()?,
        }
        if let Some(Draft { file, path, final_path }) = self.draft {
            file.sync_all()?;
            path.persist(&final_path).with_context(|| format!("cannot write {}", final_path.display()))?;
        }
        Ok(())
    }
}

fn open(path: &Path) -> io::Result<(Box<dyn Write>, Option<Draft>)> {
    if path == Path::new("-") {
        return Ok((Box::new(io::stdout()), None));
    }
    // Renaming a draft would replace a named pipe, or /dev/stdout, instead of writing to it.
    if path.symlink_metadata().is_ok_and(|found| !found.is_file()) {
        return Ok((Box::new(File::create(path)?), None));
    }
    let (file, draft_path) = NamedTempFile::new_in(path.parent().unwrap_or(path))?.into_parts();
    Ok((Box::new(file.try_clone()?), Some(Draft { file, path: draft_path, final_path: path.to_owned() })))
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
