//! Giving finished drafts their names.
//!
//! Several files cannot be renamed in one step. So the earlier ones first move to hidden names, from which a failure brings
//! them back. Those that a kill leaves there go when their names are next written.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use crate::{OutputFile, remove, sync_name};

const ASIDE_SUFFIX: &str = ".seamline-old";

/// What a failure must undo.
#[derive(Default)]
struct Steps {
    set_aside: Vec<PathBuf>,
    /// Each with its draft, whose lock it keeps.
    named: Vec<(PathBuf, File)>,
}

pub(crate) fn all(files: Vec<OutputFile>) -> io::Result<()> {
    let (mut steps, is_alone) = (Steps::default(), files.len() == 1);
    let outcome = steps.take(files);
    match &outcome {
        Ok(()) => steps.named.iter().for_each(|(path, _)| drop(fs::remove_file(aside(path)))),
        Err(_) if is_alone => {}
        Err(_) => steps.undo()?,
    }
    outcome
}

impl Steps {
    fn take(&mut self, mut files: Vec<OutputFile>) -> io::Result<()> {
        if files.len() > 1 {
            for OutputFile { path, earlier, .. } in files.iter_mut().filter(|file| file.earlier.is_some()) {
                *earlier = None;
                if crate::unless_missing(fs::rename(&path, aside(path)))?.is_some() {
                    self.set_aside.push(path.clone());
                    sync_name(&aside(path))?;
                }
            }
        }
        for OutputFile { draft, path, earlier } in files {
            let named = if earlier.is_some() { draft.persist(&path) } else { draft.persist_noclobber(&path) };
            let file = match named {
                // Some file systems cannot refuse to replace a file. The name was free a moment ago.
                Err(failed) if earlier.is_none() && failed.error.kind() != ErrorKind::AlreadyExists => {
                    failed.file.persist(&path)?
                }
                named => named?,
            };
            self.named.push((path.clone(), file));
            sync_name(&path)?;
        }
        Ok(())
    }

    fn undo(&self) -> io::Result<()> {
        self.named.iter().try_for_each(|(path, _)| remove(path))?;
        self.set_aside.iter().try_for_each(|path| {
            let aside = aside(path);
            fs::rename(&aside, path).map_err(|error| {
                io::Error::other(format!("an earlier file is now {}: {error}", aside.display()))
            })
        })
    }
}

fn aside(path: &Path) -> PathBuf {
    let name = path.file_name().unwrap_or_default();
    path.with_file_name(OsString::from_iter([".".as_ref(), name, ASIDE_SUFFIX.as_ref()]))
}
