//! Which days' books a stream has.

use std::sync::Arc;

use seamline_device::{Scope, Shape};
use seamline_tickets::{Books, Name};

/// The shapes of its home that a gateway records.
#[derive(Clone)]
pub struct Followed {
    pub site: Scope,
    pub shapes: Arc<[Shape]>,
}

impl Followed {
    /// Whether it has all four of a day's books. An app's prefix may cover some, and those make only parts of sales.
    pub fn has_day(&self, day: &Name) -> bool {
        let books = Books { site: self.site, day: Some(day.clone()) }.all();
        books.iter().all(|book| self.shapes.iter().any(|shape| shape.covers(book.scope, &book.prefix)))
    }

    /// Whether a key is in the books of such a day.
    pub fn has_day_of(&self, key: &str) -> bool {
        Books::day_of(key).is_some_and(|day| self.has_day(&day))
    }

    /// The books of a site's one day, or of every day.
    #[cfg(test)]
    pub fn books(site: &str, day: Option<&str>) -> Self {
        let books = Books { site: site.parse().unwrap(), day: day.map(|day| day.parse().unwrap()) };
        Self { site: books.site, shapes: books.all().into() }
    }
}
