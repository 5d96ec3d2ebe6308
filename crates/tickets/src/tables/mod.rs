//! The books as SQL tables. `docs/sql.md` has their columns.
//!
//! Each table is derived from one book, by the same code that reads an order, a payment or a ticket for anybody else. So a
//! device has the tables of just those books that its role may read.

mod page;
mod recipes;

use std::collections::BTreeSet;

use futures::future::try_join_all;
use seamline_core::{Scope, Shape};
use seamline_device::Device;
use serde::Deserialize;

pub use self::page::{LineSummary, OrderPage, OrderSummary, Orders};
use self::recipes::Recipe;
use crate::{Books, Error, Name, ORDERS_INTERVAL, Sample, Till};

/// A book that has tables.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TabledBook {
    /// `orders`, `lines` and `seats`.
    Orders,
    /// `payments`.
    Ledger,
    /// `scans`.
    Gates,
}

/// Which part of its home's books a device's tables are of.
#[derive(Debug, Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BookTables {
    /// With none, every day.
    pub days: Vec<Name>,
    /// Leaves out other stalls' orders and payments. It needs some days.
    pub stall: Option<Name>,
    /// The books to watch. With none, all that the role may read.
    pub books: Vec<TabledBook>,
}

impl TabledBook {
    const ALL: [Self; 3] = [Self::Orders, Self::Ledger, Self::Gates];

    fn shape(self, site: Scope, day: Option<Name>, stall: Option<&Name>) -> Shape {
        let of_stall = day.clone().zip(stall).map(|(day, stall)| Sample::stall(site, day, stall, None));
        match (self, of_stall, Books { site, day }) {
            (Self::Orders, Some(sample), _) => sample.orders(),
            (Self::Ledger, Some(sample), _) => sample.ledger(),
            (Self::Orders, None, books) => books.orders(),
            (Self::Ledger, None, books) => books.ledger(),
            (Self::Gates, _, books) => books.gates(),
        }
    }
}

impl Till {
    /// Watches some of its home's books, and declares their tables in place of any earlier ones. It returns the shapes
    /// that it watches once they are held, which needs a server only the first time.
    ///
    /// The tables of a book that is not watched are [not held](seamline_device::Error::NotHeld).
    pub async fn declare_books(
        &self,
        BookTables { days, stall, books }: BookTables,
    ) -> Result<Vec<Shape>, Error> {
        let (device, days) = (&self.device, BTreeSet::from_iter(days));
        if stall.is_some() && days.is_empty() {
            return Err(invalid("a stall needs its days: name them, or leave the stall out"));
        }
        let days = if days.is_empty() { vec![None] } else { days.into_iter().map(Some).collect() };
        let shapes_of = |book: TabledBook| {
            Vec::from_iter(days.iter().map(|day| book.shape(device.home(), day.clone(), stall.as_ref())))
        };
        let topology = device.topology()?;
        let check = |book: &TabledBook| {
            let permit = topology.permit(device.identity());
            shapes_of(*book).iter().try_for_each(|shape| permit.check_watch(shape.scope, &shape.prefix))
        };
        let mut books = BTreeSet::from_iter(books);
        if books.is_empty() {
            books.extend(TabledBook::ALL.into_iter().filter(|book| check(book).is_ok()));
        }
        if books.is_empty() {
            // For the error that says what the role lacks.
            books.insert(TabledBook::Orders);
        }
        books.iter().try_for_each(check).map_err(seamline_device::Error::from)?;

        // Each is declared at its first poll, so all are before the first wait.
        let declared =
            TabledBook::ALL.map(|book| device.declare_source(Recipe::of(book).source(shapes_of(book))));
        let watched = Vec::from_iter(books.into_iter().flat_map(shapes_of));
        let watch = async {
            watched.iter().try_for_each(|it| device.begin_watching(it.scope, &it.prefix, ORDERS_INTERVAL))?;
            try_join_all(watched.iter().map(|shape| device.held(shape.scope, &shape.prefix))).await
        };
        futures::future::try_join(try_join_all(declared), watch).await?;
        device.all_saved().await?;
        Ok(watched)
    }

    /// The shapes that the books' tables are declared over, in this run or an earlier one.
    pub fn declared_books(&self) -> Result<Vec<Shape>, Error> {
        let mut shapes = Vec::new();
        for book in TabledBook::ALL {
            let own = Recipe::of(book).source(Vec::new());
            let declared = self.device.source_of(own.name())?.filter(|it| it.recipe == own.recipe);
            shapes.extend(declared.iter().flat_map(|source| source.shapes.clone()));
        }
        Ok(shapes)
    }
}

/// Lets the tables that an earlier run has declared go on.
pub(crate) fn provide_recipes(device: &Device) {
    for recipe in TabledBook::ALL.map(Recipe::of) {
        device.provide_recipe(recipe.name, recipe);
    }
}

fn invalid(reason: impl Into<String>) -> Error {
    seamline_device::Error::InvalidArgument(reason.into()).into()
}
