//! Settlements whose callers were cancelled while they waited for the disk. The next call returns them.

use std::any::Any;
use std::collections::VecDeque;
use std::mem;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::{Commit, Error};

/// Each is a [`Commit`] of its closure's type. A call takes these before it settles more, which bounds them.
#[derive(Default)]
pub(super) struct Untold(Mutex<VecDeque<Box<dyn Any + Send>>>);

/// Puts its commits back if it is dropped.
struct Telling<'a, T: Send + 'static>(&'a Untold, Vec<Commit<T>>);

impl Untold {
    pub fn is_empty(&self) -> bool {
        self.lock().is_empty()
    }

    /// The oldest of a type.
    pub fn take<T: 'static>(&self) -> Option<Commit<T>> {
        let mut untold = self.lock();
        let index = untold.iter().position(|commit| commit.is::<Commit<T>>())?;
        untold.remove(index)?.downcast().ok().map(|commit| *commit)
    }

    /// Waits until each commit is saved, and then for `rest`.
    pub async fn once_saved<T: Send + 'static, R>(
        &self,
        commits: Vec<Commit<T>>,
        rest: impl Future<Output = R>,
    ) -> (Vec<Result<Commit<T>, Error>>, R) {
        let mut telling = Telling(self, commits);
        let mut outcomes = Vec::new();
        for commit in &telling.1 {
            outcomes.push(commit.saved().await);
        }
        let rest = rest.await;
        let commits = mem::take(&mut telling.1).into_iter();
        (commits.zip(outcomes).map(|(commit, outcome)| outcome.map(|()| commit)).collect(), rest)
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<Box<dyn Any + Send>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T: Send + 'static> Drop for Telling<'_, T> {
    fn drop(&mut self) {
        let mut untold = self.0.lock();
        self.1.drain(..).rev().for_each(|commit| untold.push_front(Box::new(commit)));
    }
}
