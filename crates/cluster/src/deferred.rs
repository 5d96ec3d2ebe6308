//! Work on a value that another thread may do, while the value's owner gets on with something else.
//!
//! The work sees only the value and what it was given. And whoever next looks at the value first does the work, or waits
//! for it to end. So the owner cannot tell who did it or when: a seed replays exactly, the simulator needs no second
//! thread, and a helper that gets no core delays nothing that it has not begun.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex, MutexGuard};

/// A value, which is only ever seen with all the work on it done.
pub struct Deferred<T>(Arc<Mutex<Pending<T>>>);

struct Pending<T> {
    value: T,
    work: Option<Work<T>>,
}

type Work<T> = Box<dyn FnOnce(&mut T) + Send>;

struct Done<'a, T>(MutexGuard<'a, Pending<T>>);

/// An offer of deferred work. Any thread may take it up, and none has to.
pub struct Errand(Box<dyn FnOnce() + Send>);

impl<T: Send + 'static> Deferred<T> {
    pub fn new(value: T) -> Self {
        Self(Arc::new(Mutex::new(Pending { value, work: None })))
    }

    /// Has `work` done before the value is next seen.
    pub fn defer(&mut self, work: impl FnOnce(&mut T) + Send + 'static) -> Errand {
        finish(&self.0).work = Some(Box::new(work));
        let pending = self.0.clone();
        Errand(Box::new(move || drop(finish(&pending))))
    }

    pub fn lock(&self) -> impl DerefMut<Target = T> {
        Done(finish(&self.0))
    }
}

impl Errand {
    pub fn run(self) {
        (self.0)()
    }
}

fn finish<T>(pending: &Mutex<Pending<T>>) -> MutexGuard<'_, Pending<T>> {
    let mut pending = pending.lock().expect("a panic ends the process");
    if let Some(work) = pending.work.take() {
        work(&mut pending.value);
    }
    pending
}

impl<T> Deref for Done<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.value
    }
}

impl<T> DerefMut for Done<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0.value
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn work_is_done_once_and_in_order_whether_its_errand_is_prompt_late_or_lost() {
        let (mut list, (offers, errands)) = (Deferred::new(Vec::new()), mpsc::channel());
        thread::scope(|scope| {
            scope.spawn(|| errands.into_iter().for_each(Errand::run));
            for number in 0..10_000 {
                let errand = list.defer(move |list| list.push(number));
                if number % 3 > 0 {
                    offers.send(errand).unwrap();
                }
                if number % 5 == 0 {
                    assert_eq!(list.lock().last(), Some(&number));
                }
            }
            drop(offers);
        });
        assert!(list.lock().iter().copied().eq(0..10_000));
    }
}
