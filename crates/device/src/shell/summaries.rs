//! Asking a host what many rows [come to](seamline_core::summary), in place of fetching them.
//!
//! A host's answer lacks the device's own edits that have not reached it. So the device lets those arrive first. If they
//! take long, it fetches the rows, lays its edits on top, and works the answer out itself.

use std::time::Duration;

use seamline_core::protocol::{Hold, Page, Read};
use seamline_core::summary::{Question, Summary};
use seamline_core::{Bytes, Entry, Shape};

use super::Device;
use crate::{Error, Reply, Signal};

const OWN_EDITS_PATIENCE: Duration = Duration::from_secs(2);

impl Device {
    /// Like [`Self::fetch_page`] of one prefix, but gives a summary's answer about the page's rows.
    pub async fn summarize_page(
        &self,
        read: &Read,
        summary: &Summary,
        detail: &[u8],
    ) -> Result<(Bytes, Option<String>), Error> {
        if self.may_ask_host(read).await? {
            let (answer, page) = self.ask_host(read, summary, detail, None).await?;
            return Ok((answer, page.stopped_at));
        }
        let (entries, after) = self.fetch_page(read).await?;
        Ok((summary.answer_from(detail, &entries), after))
    }

    /// A summary's answers about all of a shape, page by page. They are of one state, as the rows of [`Self::fetch`] are.
    pub async fn summarize(&self, shape: Shape, summary: &Summary) -> Result<Vec<Bytes>, Error> {
        let (mut read, mut answers) = (Read::of(shape.clone()), Vec::new());
        if self.may_ask_host(&read).await? {
            let mut hold = Hold { name: rand::random(), at: None };
            while let (answer, Page { standing: Some(standing), stopped_at, .. }) =
                self.ask_host(&read, summary, &[], Some(hold)).await?
                && *hold.at.get_or_insert(standing.at) == standing.at
            {
                answers.push(answer);
                read.after = stopped_at;
                if read.after.is_none() {
                    return Ok(answers);
                }
            }
        }
        let add = |answers: &mut Vec<_>, entries: Vec<_>| answers.push(summary.answer_from(&[], &entries));
        self.fold_pages(Read::of(shape), add).await
    }

    async fn may_ask_host(&self, read: &Read) -> Result<bool, Error> {
        if !read.has_app_rows() {
            return Ok(true);
        }
        let last = self.shared().look(|replica| Ok::<_, Error>(replica.committed_through()))?;
        let covered = self
            .shared()
            .until(Signal::Covered(last), |replica, _| (last <= replica.covered_through()).then_some(()));
        let patience = async {
            // An offline device is told so at once.
            self.fetch(self.home(), &[], &[]).await?;
            self.pause(OWN_EDITS_PATIENCE).await;
            Ok(false)
        };
        tokio::select! {
            biased;
            outcome = covered => outcome.map(|()| true),
            outcome = patience => outcome,
        }
    }

    async fn ask_host(
        &self,
        read: &Read,
        summary: &Summary,
        detail: &[u8],
        hold: Option<Hold>,
    ) -> Result<(Bytes, Page), Error> {
        let question = Question { summary: summary.name.into(), detail: detail.to_vec().into() };
        let reply = self.request(|replica, now| replica.request_summary(now, read.clone(), question, hold));
        let Reply::Page(page) = reply.await? else { return Err(Error::TimedOut) };
        let answer = page.answer().cloned().unwrap_or_else(|| {
            let rows = page.rows.iter().map(|keyed| (**keyed).clone());
            let entries = Vec::from_iter(rows.map(|(key, row)| Entry { scope: read.scope, key, row }));
            summary.answer_from(detail, &entries)
        });
        Ok((answer, page))
    }
}
