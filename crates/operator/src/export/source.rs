//! Where an export's rows come from.

use std::path::Path;

use anyhow::Result;
use seamline_device::{Entry, Shape, View};

use crate::archive::notes::JoinedReader;

const PAGE_ROWS: usize = 1024;

#[derive(Clone, Copy)]
pub enum Source<'a> {
    View(&'a View<'a>),
    Archive(&'a Path),
}

impl Source<'_> {
    /// Visits a shape's rows. Within one book, those of all the sales of one name come together.
    pub fn each_row(self, shape: &Shape, mut visit: impl FnMut(Entry) -> Result<()>) -> Result<()> {
        match self {
            Self::View(view) => {
                let mut page = view.scan_after(shape.scope, &shape.prefix, None, PAGE_ROWS)?;
                while let Some(last_key) = page.last().map(|entry| entry.key.clone()) {
                    page.into_iter().try_for_each(&mut visit)?;
                    page = view.scan_after(shape.scope, &shape.prefix, Some(&last_key), PAGE_ROWS)?;
                }
            }
            Self::Archive(path) => {
                let mut reader = JoinedReader::open(path)?;
                while let Some(lot) = reader.next_rows()? {
                    lot.into_iter().filter(|it| shape.covers(it.scope, &it.key)).try_for_each(&mut visit)?;
                }
            }
        }
        Ok(())
    }
}
