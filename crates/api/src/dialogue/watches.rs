//! Watching shapes, and turning their changes into events.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem::{Discriminant, discriminant};
use std::rc::Rc;
use std::time::Duration;

use seamline_device::{Changes, Entry, Error, LiveQuery, Scope, Shape, View};
use seamline_platform::task::{AbortHandle, spawn_local};
use seamline_tickets::{Books, GateList, News, Newsreader, Parts, SaleName, Sample, lost_sales};
use serde_json::{Value, json};

use super::Dialogue;
use crate::commands::{Reply, done, scan_all};
use crate::failure::{Code, Failure};
use crate::show;

/// What is watched, which decides what its events look like.
pub enum Subject {
    Rows(Shape, Duration),
    Gate(GateList),
    Orders(Sample, Duration),
    Audit(Sample),
}

/// This run's watches.
pub type Watches = HashMap<Asked, Watch>;

/// What a watching request asked for. An app may use an id again, so only a repeat of all this replaces a watch.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Asked {
    id: String,
    shapes: Vec<Shape>,
    /// The kind of its events, if it has any.
    events: Option<Discriminant<Subject>>,
}

pub struct Watch {
    events: Option<AbortHandle>,
}

impl Dialogue {
    pub(super) async fn watch(
        self: &Rc<Self>,
        id: &Value,
        subject: Subject,
        events: Option<bool>,
        initial: Option<bool>,
    ) -> Reply {
        let shapes = subject.shapes();
        self.watch_all(&shapes, subject.interval())?;
        let kind = (events != Some(false)).then(|| discriminant(&subject));
        let asked = Asked { id: id.to_string(), shapes: shapes.clone(), events: kind };
        self.watches.borrow_mut().insert(asked.clone(), Watch { events: None });
        if events == Some(false) {
            for shape in &shapes {
                self.commands.device.held(shape.scope, &shape.prefix).await?;
            }
            // A wider shape may have the rows before this one is saved. Reads go on if the disk fails.
            self.commands.device.all_saved().await.ok();
            return Ok(done(()));
        }
        let mut query = self.commands.device.live(shapes)?;
        // So that it starts with the requests before it.
        self.commands.device.all_shown().await.ok();
        let first = query.next().await?;
        let mut reader = Newsreader::default();
        let news = subject.news(&mut reader, &first);
        if initial != Some(false) {
            self.output.send(self.event(id, &subject, (&first, &[]), news).await?).await;
        }
        if let Some(watch) = self.watches.borrow_mut().get_mut(&asked) {
            let task = spawn_local(Rc::clone(self).follow(id.clone(), subject, query, reader));
            watch.events.replace(task.abort_handle()).iter().for_each(AbortHandle::abort);
        }
        Ok(done(()))
    }

    pub(super) async fn unwatch(
        &self,
        id: Option<Value>,
        scope: Option<Scope>,
        prefix: Option<String>,
    ) -> Reply {
        let reply = self.begin_unwatching(id, scope, prefix)?;
        self.commands.device.all_saved().await?;
        Ok(reply)
    }

    fn begin_unwatching(&self, id: Option<Value>, scope: Option<Scope>, prefix: Option<String>) -> Reply {
        let mut watches = self.watches.borrow_mut();
        let shapes = match (id, prefix) {
            (Some(id), None) => {
                let id = id.to_string();
                let ended = watches.extract_if(|asked, _| asked.id == id);
                let mut shapes = Vec::from_iter(ended.flat_map(|(asked, _)| asked.shapes));
                if shapes.is_empty() {
                    return Err(Failure::new(Code::NotFound, format!("there is no watch {id} in this run")));
                }
                let books = self.commands.till.declared_books()?;
                shapes.retain(|shape| !books.contains(shape));
                shapes
            }
            (None, Some(prefix)) => {
                let shape = self.commands.shape(scope, prefix);
                watches.retain(|asked, _| !asked.shapes.contains(&shape));
                vec![shape]
            }
            _ => return Err(Failure::bad_request("give either a watch or a prefix")),
        };
        let mut unused =
            shapes.iter().filter(|shape| !watches.keys().any(|asked| asked.shapes.contains(shape)));
        Ok(unused
            .try_for_each(|shape| self.commands.device.begin_unwatching(shape.scope, &shape.prefix))
            .map(done)?)
    }

    /// Watches all of some shapes, or none. The new ones go first, since only those can be refused.
    fn watch_all(&self, shapes: &[Shape], interval: Duration) -> Result<(), Failure> {
        let device = &self.commands.device;
        let watched = device.shapes()?;
        let (old, new): (Vec<&Shape>, Vec<&Shape>) = shapes.iter().partition(|shape| watched.contains(shape));
        for shape in new.iter().chain(&old) {
            if let Err(error) = device.begin_watching(shape.scope, &shape.prefix, interval) {
                new.iter().try_for_each(|shape| device.begin_unwatching(shape.scope, &shape.prefix))?;
                return Err(error.into());
            }
        }
        Ok(())
    }

    async fn follow(
        self: Rc<Self>,
        id: Value,
        subject: Subject,
        mut query: LiveQuery,
        mut reader: Newsreader,
    ) {
        loop {
            let event = match query.next_with(|changes, view| subject.rows_around(changes, view)).await {
                Ok((changes, around)) => {
                    self.event(&id, &subject, (&changes, &around), subject.news(&mut reader, &changes)).await
                }
                Err(error) => Err(error.into()),
            };
            match event {
                Ok(event) => self.output.send(event).await,
                Err(error) => {
                    let event = json!({ "event": "watch_failed", "watch": id, "error": error });
                    return self.output.send(event).await;
                }
            }
        }
    }

    async fn event(
        &self,
        id: &Value,
        subject: &Subject,
        (Changes { reset, entries }, around): (&Changes, &[Entry]),
        news: Vec<(SaleName, News)>,
    ) -> Reply {
        self.commands.till.note_fetched(entries).await?;
        let (name, mut event) = match subject {
            Subject::Rows(..) => ("rows", show::rows(entries, false)),
            Subject::Gate(_) => ("gate", self.news(entries, news).await?),
            Subject::Orders(..) => ("orders", self.news(entries, news).await?),
            Subject::Audit(sample) => ("audit", audit(sample, if *reset { entries } else { around })),
        };
        (event["event"], event["watch"]) = (name.into(), id.clone());
        if *reset {
            event["initial"] = true.into();
        }
        Ok(event)
    }

    async fn news(&self, entries: &[Entry], news: Vec<(SaleName, News)>) -> Reply {
        let mut lists = BTreeMap::new();
        for (sale, news) in news {
            add_fact(&mut lists, &sale, news);
        }
        for sale in lost_sales(&self.commands.device, entries).await? {
            lists.entry("lost").or_default().push(json!(sale));
        }
        Ok(lists.into_iter().collect())
    }
}

impl Subject {
    /// An audit's event has whole sales. It must read them in the delivery's own state: a later one may have an edit of one
    /// of them, whose cause is in a sale that the delivery does not name.
    fn rows_around(&self, changes: &Changes, view: &View<'_>) -> Result<Vec<Entry>, Error> {
        let (Self::Audit(sample), false) = (self, changes.reset) else { return Ok(Vec::new()) };
        let sales: BTreeSet<_> = changes.entries.iter().filter_map(Books::sale_of).collect();
        // Namesakes share their shapes, which must be read once and not once for each.
        scan_all(view, &BTreeSet::from_iter(sales.iter().flat_map(|sale| sample.around(sale).all_books())))
    }

    fn news(&self, reader: &mut Newsreader, changes: &Changes) -> Vec<(SaleName, News)> {
        if matches!(self, Self::Gate(_) | Self::Orders(..)) { reader.read(changes) } else { Vec::new() }
    }

    fn interval(&self) -> Duration {
        match self {
            Self::Rows(_, interval) | Self::Orders(_, interval) => *interval,
            Self::Gate(_) | Self::Audit(_) => Duration::ZERO,
        }
    }

    pub(super) fn shapes(&self) -> Vec<Shape> {
        match self {
            Self::Rows(shape, _) => vec![shape.clone()],
            Self::Gate(list) => vec![list.shape()],
            Self::Orders(sample, _) => vec![sample.orders()],
            Self::Audit(sample) => sample.all_books(),
        }
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.events.iter().for_each(AbortHandle::abort);
    }
}

fn add_fact(lists: &mut BTreeMap<&'static str, Vec<Value>>, sale: &SaleName, news: News) {
    let (list, fact) = match news {
        News::Sold => ("sold", json!(sale)),
        News::Pending => ("pending", json!(sale)),
        News::Declined => ("declined", json!(sale)),
        News::Added(line) => ("added", json!([sale, line])),
        News::Ended(line) => ("ended", json!([sale, line])),
        News::PlacesEnded(line, places) => ("ended_places", json!([sale, line, places])),
        News::SeveralEnded(endings) => {
            for (line, ending) in endings {
                add_fact(lists, sale, News::of_ending(line, &ending));
            }
            return;
        }
        News::Noted(note) => ("notes", json!([sale, note])),
        News::Scanned(scan) => ("scans", json!([sale, scan])),
    };
    lists.entry(list).or_default().push(fact);
}

fn audit(sample: &Sample, entries: &[Entry]) -> Value {
    json!({ "sales": show::list(Parts::read_all(sample, entries), show::parts) })
}
