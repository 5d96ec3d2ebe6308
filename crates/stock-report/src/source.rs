//! Where a report gets its rows: a device makes detached reads, and the console asks servers.

use seamline_core::protocol::Read;
use seamline_core::summary::Summary;
use seamline_core::{Bytes, Entry, Shape, codec};
use serde::de::DeserializeOwned;

/// Whatever can read the rows of any scope, a page at a time.
pub trait RowSource: Sync {
    /// Why a read has no answer.
    type Error: Send;

    /// One page, all from one cut. If there may be more, also the next page's [`Read::after`].
    fn fetch_page(
        &self,
        read: &Read,
    ) -> impl Future<Output = Result<(Vec<Entry>, Option<String>), Self::Error>> + Send;

    /// All the pages, from one cut. A host must hold that meanwhile, and holds only a few.
    fn fetch_from_one_cut(&self, read: Read) -> impl Future<Output = Result<Vec<Entry>, Self::Error>> + Send;

    /// Whether an error means that no host of the scope that was read answers.
    fn is_silence(_: &Self::Error) -> bool {
        false
    }

    /// Whether an error means that the reader's role does not allow the read.
    fn is_forbidden(_: &Self::Error) -> bool {
        false
    }

    /// Whether its hosts work summaries out, so that one costs far less than its rows.
    fn has_summaries(&self) -> bool {
        false
    }

    /// A summary's answer about one page of a prefix. If there may be more, also the next page's [`Read::after`].
    fn summarize_page(
        &self,
        read: &Read,
        summary: &Summary,
    ) -> impl Future<Output = Result<(Bytes, Option<String>), Self::Error>> + Send {
        async {
            let (entries, after) = self.fetch_page(read).await?;
            Ok((summary.answer_from(&[], &entries), after))
        }
    }

    /// Takes the answer about each page of a shape.
    fn summarize_each<T: DeserializeOwned + Default>(
        &self,
        shape: Shape,
        summary: &Summary,
        mut take: impl FnMut(T) + Send,
    ) -> impl Future<Output = Result<(), Self::Error>> + Send {
        async move {
            let mut read = Read::of(shape);
            loop {
                let (answer, after) = self.summarize_page(&read, summary).await?;
                take(codec::decode(&answer).unwrap_or_default());
                read.after = after;
                if read.after.is_none() {
                    return Ok(());
                }
            }
        }
    }

    /// The same, for answers that are short lists.
    fn summarize_all<T: DeserializeOwned + Send>(
        &self,
        shape: Shape,
        summary: &Summary,
    ) -> impl Future<Output = Result<Vec<T>, Self::Error>> + Send {
        async {
            let mut all = Vec::new();
            self.summarize_each(shape, summary, |found: Vec<T>| all.extend(found)).await?;
            Ok(all)
        }
    }

    /// Reads every page. Each is from one cut.
    ///
    /// The first asks for all the keys. A later one asks for twice as many as the last got through, unless there are
    /// prefixes too, whose rows may lie among the keys.
    fn read_each(
        &self,
        mut read: Read,
        mut take: impl FnMut(Entry) + Send,
    ) -> impl Future<Output = Result<(), Self::Error>> + Send {
        async move {
            read.keys.sort_unstable();
            read.keys.dedup();
            let mut put_off = Vec::new();
            loop {
                let (entries, stopped_at) = self.fetch_page(&read).await?;
                entries.into_iter().for_each(&mut take);
                if stopped_at.is_none() && put_off.is_empty() {
                    return Ok(());
                }
                let asked = read.keys.len();
                read.go_on(stopped_at.or_else(|| read.keys.last().cloned()));
                if read.prefixes.is_empty() {
                    let window = 2 * (asked - read.keys.len()).max(1);
                    read.keys.append(&mut put_off);
                    put_off = read.keys.split_off(window.min(read.keys.len()));
                }
            }
        }
    }

    /// The same, for rows that are few enough to hold at once.
    fn read_all(&self, read: Read) -> impl Future<Output = Result<Vec<Entry>, Self::Error>> + Send {
        async {
            let mut entries = Vec::new();
            self.read_each(read, |entry| entries.push(entry)).await?;
            Ok(entries)
        }
    }
}
