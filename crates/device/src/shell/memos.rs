//! Memos that belong to no group, and how far a device can trust what it remembers. Nothing here waits.

use serde::Serialize;

use super::Device;
use crate::Error;
use crate::view::{MemoOwner, MemoSweep};

impl Device {
    /// Like [`Self::leave_memo`], but [`Self::all_saved`] waits for the memo.
    pub fn save_memo(&self, name: &str) -> Result<(), Error> {
        self.save_memo_with(name, &())
    }

    /// The same with a value, as in [`crate::Transaction::memo_with`].
    pub fn save_memo_with(&self, name: &str, value: &impl Serialize) -> Result<(), Error> {
        self.shared().call(|replica, _| replica.save_memo(name, value))
    }

    /// Drops each of the app's [memos](crate::Transaction::memo) whose name has a prefix. Until then, each stays.
    pub async fn forget_memos(&self, prefix: &str) -> Result<(), Error> {
        let mut sweep = MemoSweep::new(MemoOwner::App, prefix);
        while self.shared().call(|replica, _| replica.forget_memos(&mut sweep))? {
            seamline_platform::task::yield_now().await;
        }
        self.all_saved().await
    }

    /// The same for the library's own memos, but it neither yields nor waits for [`Self::all_saved`]. It is not for apps.
    #[doc(hidden)]
    pub fn forget_memos_at_once(&self, prefix: &str) -> Result<(), Error> {
        let mut sweep = MemoSweep::new(MemoOwner::Library, prefix);
        while self.shared().call(|replica, _| replica.forget_memos(&mut sweep))? {}
        Ok(())
    }

    /// An id that changes whenever the device [may have forgotten groups](Self::may_have_forgotten_groups). Unlike
    /// [`Self::holder`], it outlasts a restore of the cluster.
    #[doc(hidden)]
    pub fn holder_since_gap(&self) -> Result<seamline_core::HolderId, Error> {
        self.shared().look(|replica| replica.holder_since_gap())
    }

    /// Whether the device has ever started over, since its cluster was restored or had lost history.
    pub fn has_started_over(&self) -> Result<bool, Error> {
        self.shared().look(|replica| replica.has_started_over())
    }

    /// Names the last time that the device found its files to be a restored copy. Unlike [`crate::Status::restored`], it
    /// outlasts that run.
    pub fn copied_in(&self) -> Result<Option<seamline_core::LifeId>, Error> {
        self.shared().look(|replica| replica.copied_in())
    }

    /// Fails with [`Error::Barred`] if the device knows that it is revoked. An operator may discard whatever it then saves.
    pub fn check_not_revoked(&self) -> Result<(), Error> {
        self.shared().look(|replica| replica.check_may_confirm())
    }

    /// What [`Self::status`] would give as `barred`, without reading the outbox.
    pub fn bar(&self) -> Result<Option<seamline_core::protocol::Bar>, Error> {
        self.shared().look(|replica| Ok(replica.bar()))
    }

    /// The keys of the [`Self::pendings`], saved or not.
    pub fn pending_keys(&self) -> Result<Vec<String>, Error> {
        self.shared().look(|replica| replica.pending_keys())
    }

    /// Whether the device has a server, and has yet to get what that server has of its shapes.
    pub fn is_catching_up(&self) -> Result<bool, Error> {
        self.shared().look(|replica| Ok(replica.has_server() && !replica.is_caught_up()))
    }

    /// Whether the device was opened less than `time` ago, and is still trying for a server. On a slow link it counts as
    /// [offline](Self::is_offline) before it has one.
    pub fn is_connecting_since_opening(&self, time: std::time::Duration) -> Result<bool, Error> {
        let is_early = self.shared().now() < seamline_core::Moment::default() + time;
        let mut state = self.shared().lock();
        Ok(is_early && !state.is_switched_offline && state.open_replica()?.is_connecting())
    }

    /// Whether a server is worth a brief question: the device has one, or has been trying for only a moment.
    pub fn may_have_server_soon(&self) -> Result<bool, Error> {
        let now = self.shared().now();
        let is_trying = self
            .shared()
            .look(|replica| Ok::<_, Error>(replica.is_connecting() && !replica.is_offline(now)))?;
        Ok((is_trying && !self.shared().lock().is_switched_offline) || self.has_server()?)
    }

    /// Whether [`Self::status`] would name a server. That reads the outbox, which is too dear for each line of a sale.
    pub fn has_server(&self) -> Result<bool, Error> {
        self.shared().look(|replica| Ok(replica.has_server()))
    }

    /// Whether a request to a server would fail at once with [`Error::Offline`].
    pub fn is_offline(&self) -> Result<bool, Error> {
        let now = self.shared().now();
        self.shared().look(|replica| Ok(replica.is_offline(now)))
    }
}
