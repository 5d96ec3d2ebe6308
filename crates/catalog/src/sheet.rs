//! The cells of one sheet of a workbook, as a spreadsheet shows them.

use std::collections::BTreeMap;
use std::io::Cursor;
use std::rc::Rc;

use calamine::{Data, DataRef, Dimensions, Range, Xlsx};

use crate::Error;
use crate::columns::{Cell, Reader};
use crate::look::{Look, digits_of};
use crate::mangled::{FAILED_FORMULA, MADE_A_DATE};
use crate::signs::Sign;

pub const SHOWN_OTHERWISE: &str = "is shown rounded, or as what may be another number, and so has two meanings: give the cell the format General";
/// As in Excel.
const COLUMNS_MAX: u32 = 16_384;

/// The filled cells by row and by column, each from 0.
#[derive(Default)]
pub struct Sheet(BTreeMap<u32, BTreeMap<u32, Content>>);

#[derive(Clone)]
enum Content {
    Text(String),
    Number(String),
    Formatted(String, Option<Sign>),
    Percentage(String),
    /// What a merged cell shows in a row below its first.
    Shared(Box<Self>),
    Unusable(&'static str),
}

impl Sheet {
    /// Cell by cell, since a range is a full rectangle: one stray cell in the far corner would take 500 GB.
    ///
    /// A program that writes formulas without calculating them stores no result, or 0 if `is_uncalculated`.
    pub fn of_xlsx(
        xlsx: &mut Xlsx<Cursor<&[u8]>>,
        name: &str,
        is_uncalculated: bool,
    ) -> Result<Self, calamine::Error> {
        let (mut sheet, mut cells) = (Self::default(), xlsx.worksheet_cells_reader(name)?);
        let mut looks = BTreeMap::new();
        while let Some((cell, style)) = cells.next_cell_with_style_id()? {
            let format = cells.styles().get(style).and_then(|style| style.number_format.as_ref());
            let look = looks
                .entry(style)
                .or_insert_with(|| format.map_or(Look::GENERAL, |it| Look::of_format(&it.format_code)));
            sheet.put(cell.get_position(), Content::of(&cell.get_value().clone().into(), look));
        }
        drop(cells);
        let mut cells = xlsx.worksheet_cells_reader(name)?;
        while let Some(cell) = cells.next_cell_with_formula_metadata()? {
            let has_no_result =
                cell.value == DataRef::Empty || (is_uncalculated && cell.value == DataRef::Float(0.0));
            if cell.formula.is_some() && has_no_result {
                let why = "is a formula that was never calculated: open the file in a spreadsheet, recalculate and save it";
                sheet.put(cell.pos, Some(Content::Unusable(why)));
            }
        }
        drop(cells);
        Ok(sheet.merged(&xlsx.merge_cells_by_sheet_name(name)?))
    }

    /// `formatted` are the cells that show their numbers in another way than as plain digits.
    pub fn of_range(range: &Range<Data>, formatted: &[(Dimensions, Rc<Look>)]) -> Self {
        let formatted =
            BTreeMap::from_iter(formatted.iter().flat_map(|(Dimensions { start, end }, look)| {
                (start.0..=end.0)
                    .flat_map(move |row| (start.1..=end.1).map(move |column| ((row, column), &**look)))
            }));
        let (mut sheet, (top, left)) = (Self::default(), range.start().unwrap_or_default());
        for (row, column, value) in range.used_cells() {
            let place = (top + row as u32, left + column as u32);
            sheet.put(place, Content::of(value, formatted.get(&place).copied().unwrap_or(&Look::GENERAL)));
        }
        sheet
    }

    /// Gives a merged cell's value to each of its rows that has anything else, and drops what the cell hides.
    pub fn merged(mut self, areas: &[Dimensions]) -> Self {
        let areas = || areas.iter().filter(|it| it.start.0 <= it.end.0 && it.start.1 <= it.end.1);
        for &Dimensions { start, end } in areas() {
            for (&row, cells) in self.0.range_mut(start.0..=end.0) {
                cells.retain(|&column, _| (row, column) == start || !(start.1..=end.1).contains(&column));
            }
        }
        self.0.retain(|_, cells| !cells.is_empty());
        for &Dimensions { start: (top, left), end } in areas() {
            let Some(content) = self.0.get(&top).and_then(|cells| cells.get(&left)).cloned() else {
                continue;
            };
            for (_, cells) in self.0.range_mut(top..=end.0).skip(1) {
                cells.insert(left, Content::Shared(content.clone().into()));
            }
        }
        self
    }

    pub fn read_into(&self, reader: &mut Reader) -> Result<(), Error> {
        self.0.iter().try_for_each(|(&row, contents)| {
            let (mut cells, mut shared) = (Vec::new(), Vec::new());
            for (&column, content) in contents {
                cells.resize(column as usize, Cell::Text(""));
                cells.push(content.as_cell());
                shared.extend(matches!(content, Content::Shared(_)).then_some(column as usize));
            }
            reader.take(u64::from(row) + 1, &cells, &shared, "")
        })
    }

    fn put(&mut self, (row, column): (u32, u32), content: Option<Content>) {
        if let Some(content) = content.filter(|_| column < COLUMNS_MAX) {
            self.0.entry(row).or_default().insert(column, content);
        }
    }
}

impl Content {
    fn as_cell(&self) -> Cell<'_> {
        match self {
            Self::Text(text) => Cell::Text(text),
            Self::Number(digits) => Cell::Number(digits),
            Self::Formatted(digits, sign) => Cell::Formatted(digits, sign.as_ref()),
            Self::Percentage(text) => Cell::Percentage(text),
            Self::Shared(content) => content.as_cell(),
            Self::Unusable(why) => Cell::Unusable(why),
        }
    }

    fn of(value: &Data, look: &Look) -> Option<Self> {
        let number = |digits: String| match (look.shows(&digits), look.is_plain) {
            (true, true) => Self::Number(digits),
            (true, false) => Self::Formatted(digits, look.sign.clone()),
            (false, _) => look.percentage(&digits).map_or(Self::Unusable(SHOWN_OTHERWISE), Self::Percentage),
        };
        Some(match value {
            Data::Empty => return None,
            Data::DateTime(_) | Data::DateTimeIso(_) | Data::DurationIso(_) => Self::Unusable(MADE_A_DATE),
            Data::Error(_) => Self::Unusable(FAILED_FORMULA),
            Data::Float(float) if float.abs() >= 1e15 => Self::Unusable(
                "has more digits than a spreadsheet keeps: format the cell as text, and type it again",
            ),
            Data::Float(float) => number(digits_of(*float)?),
            Data::Int(int) => number(int.to_string()),
            other => Self::Text(other.to_string()),
        })
    }
}
