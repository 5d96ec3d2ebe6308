//! Of a gateway's folder and its copies, only one serves. They share a device id, and so every idempotency key.
//!
//! Silence excuses nobody, since a gateway that is cut off goes on selling. So a copy leaves a *mark*, a file that keeps it from
//! starting until an operator has stopped the original and deleted that. An option would stay in a service's file, and let every
//! later copy start too.
//!
//! The copy then raises a counter. If the original comes back, it finds the counter above its own, and leaves a mark itself.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use seamline_core::{LifeId, codec};
use seamline_device::{Device, Error, Shape};
use seamline_output::Readers;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::once::OWN_SIGN;

const MARK_NAME: &str = "is-a-copy";
const MEMO: &str = "gateway/%folder";
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default, Serialize, Deserialize)]
struct Standing {
    /// The last copying for which it has left a mark.
    copied_in: Option<LifeId>,
    /// Whether it has left a mark since it last raised the counter.
    has_left_mark: bool,
    /// What it raised the counter to.
    count: i64,
}

pub struct Folder {
    device: Device,
    mark_path: PathBuf,
    counter: String,
}

impl Folder {
    pub fn new(device: Device, directory: &Path, own_rows: &Shape) -> Self {
        let counter = format!("{}{OWN_SIGN}copies{}", own_rows.prefix, device.identity().device);
        Self { device, mark_path: directory.join(MARK_NAME), counter }
    }

    /// Fails if the folder is a copy that no operator has let start. It must come before the gateway recovers its keys.
    pub async fn check_unmarked(&self) -> Result<()> {
        if self.device.copied_in()? != self.standing()?.copied_in {
            self.leave_mark().await?;
        }
        if self.mark_path.try_exists()? { Err(self.refusal()) } else { Ok(()) }
    }

    /// Takes over from the other copies if an operator has said so, and fails if one has taken over. The view must be caught up.
    pub async fn take_over(&self) -> Result<()> {
        let mut standing = self.standing()?;
        if !standing.has_left_mark {
            return self.check_latest().await;
        }
        let raising = self.device.transact(|transaction| {
            let count = transaction.count(self.device.home(), &self.counter)?;
            // A restore of the cluster may have set the counter back.
            standing.count = standing.count.max(count).saturating_add(1);
            standing.has_left_mark = false;
            transaction.memo_with(MEMO, &standing);
            transaction.add(self.device.home(), &self.counter, standing.count.saturating_sub(count))
        });
        Ok(raising.await.map(drop)?)
    }

    /// Fails once another copy has taken over.
    pub async fn until_superseded(&self) -> Result<()> {
        loop {
            sleep(LOOK_INTERVAL).await;
            self.check_latest().await?;
        }
    }

    async fn check_latest(&self) -> Result<()> {
        // A device that cannot be read answers no key either.
        let count = self.device.peek(|view| view.count(self.device.home(), &self.counter)).unwrap_or(0);
        if count > 0 && self.standing().is_ok_and(|standing| count > standing.count) {
            self.leave_mark().await?;
            return Err(self.refusal());
        }
        Ok(())
    }

    /// The mark is durable before the memo, so no crash passes for an operator's word.
    async fn leave_mark(&self) -> Result<()> {
        seamline_output::write(&self.mark_path, &format!("{}\n", self.refusal()), Readers::Owner)
            .with_context(|| format!("cannot write {}", self.mark_path.display()))?;
        let standing =
            Standing { copied_in: self.device.copied_in()?, has_left_mark: true, ..self.standing()? };
        self.device.save_memo_with(MEMO, &standing)?;
        Ok(self.device.all_saved().await?)
    }

    fn standing(&self) -> Result<Standing, Error> {
        let memo = self.device.peek(|view| view.memos(MEMO, 1))?.pop();
        Ok(memo.map(|(_, value)| codec::decode(&value)).transpose()?.unwrap_or_default())
    }

    fn refusal(&self) -> anyhow::Error {
        anyhow!(
            "this gateway's folder was copied or restored, and two copies would sell one key twice. To serve from this one, \
             stop every other for good, delete {}, and start again. To add a gateway, enrol a new one",
            self.mark_path.display()
        )
    }
}
