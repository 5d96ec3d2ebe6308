//! Work that any thread may do, and the threads that help with it.
//!
//! A task sees only what it was given, and whoever needs its result does the work if nobody has begun it. So the owner cannot
//! tell who did it or when: a seed replays exactly, the simulator needs no second thread, and a hand that gets no core delays
//! nothing that it has not begun.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

/// An offer beyond so many is dropped, and its owner does the work.
const OFFERS_MAX: usize = 1024;
/// With so many, a hand is woken although none of them asks for one.
const UNHURRIED_OFFERS_MAX: usize = 64;
const NO_PANIC: &str = "a panic ends the process";

/// Some work, and later its result.
pub struct Task<T>(Arc<Mutex<Stage<T>>>);

enum Stage<T> {
    Due(Box<dyn FnOnce() -> T + Send>),
    Done(T),
    Over,
}

/// A task, whatever its result is.
trait Offer: Send + Sync {
    fn run_unless_begun(&self);
}

/// The way to offer tasks to the hands. By default there are none.
#[derive(Clone, Default)]
pub struct Crew(Option<Arc<Board>>);

/// Dropping it ends every [`Crew::work`].
pub struct Shift(Arc<Board>);

#[derive(Default)]
struct Board {
    queue: Mutex<Queue>,
    arrival: Condvar,
}

#[derive(Default)]
struct Queue {
    offers: VecDeque<Arc<dyn Offer>>,
    sleepers: usize,
    is_over: bool,
}

impl<T: Send + 'static> Task<T> {
    pub fn new(work: impl FnOnce() -> T + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(Stage::Due(Box::new(work)))))
    }

    pub(crate) fn done(result: T) -> Self {
        Self(Arc::new(Mutex::new(Stage::Done(result))))
    }

    /// Does the work, or waits for the hand that has begun it.
    pub fn finish(self) -> T {
        let stage = std::mem::replace(&mut *self.0.lock().expect(NO_PANIC), Stage::Over);
        match stage {
            Stage::Due(work) => work(),
            Stage::Done(result) => result,
            Stage::Over => unreachable!("a task has one owner"),
        }
    }

    /// The results, in order. It waits for no hand until every task has been begun.
    pub fn finish_all(tasks: Vec<Self>) -> Vec<T> {
        tasks.iter().for_each(|task| task.0.run_unless_begun());
        tasks.into_iter().map(Self::finish).collect()
    }
}

impl<T: Send> Offer for Mutex<Stage<T>> {
    fn run_unless_begun(&self) {
        let Ok(mut stage) = self.try_lock() else { return };
        *stage = match std::mem::replace(&mut *stage, Stage::Over) {
            Stage::Due(work) => Stage::Done(work()),
            other => other,
        };
    }
}

impl Crew {
    /// Each thread that is to be one of its hands must call [`Self::work`].
    pub fn hire() -> (Self, Shift) {
        let board = Arc::<Board>::default();
        (Self(Some(board.clone())), Shift(board))
    }

    pub fn has_hands(&self) -> bool {
        self.0.is_some()
    }

    /// Does tasks until the shift is over.
    pub fn work(&self) {
        while let Some(offer) = self.0.as_ref().and_then(|board| board.next_offer()) {
            offer.run_unless_begun();
        }
    }

    /// Offers a task whose result is not needed yet. That may wake a hand, which costs as much as merging a sale.
    pub fn offer<T: Send + 'static>(&self, task: &Task<T>) {
        self.post(1, |offers| offers.push_back(task.0.clone()));
    }

    /// Offers tasks whose results are needed soon, ahead of all others, and wakes up to so many hands.
    pub fn share<T: Send + 'static>(&self, tasks: &[Task<T>], hands: usize) {
        self.post(hands, |offers| tasks.iter().rev().for_each(|task| offers.push_front(task.0.clone())));
    }

    /// Leaves something that is many allocations for the next hand that wakes to free.
    pub(crate) fn discard(&self, value: impl Send + 'static) {
        self.post(0, |offers| offers.push_back(Task::new(move || drop(value)).0));
    }

    fn post(&self, hands: usize, add: impl FnOnce(&mut VecDeque<Arc<dyn Offer>>)) {
        let Some(board) = &self.0 else { return };
        let mut queue = board.queue();
        if queue.offers.len() < OFFERS_MAX {
            add(&mut queue.offers);
        }
        let (sleepers, is_crowded) = (queue.sleepers, queue.offers.len() > UNHURRIED_OFFERS_MAX);
        drop(queue);
        match hands.max(is_crowded.into()).min(sleepers) {
            0 => {}
            all if all == sleepers => board.arrival.notify_all(),
            some => (0..some).for_each(|_| board.arrival.notify_one()),
        }
    }
}

impl std::fmt::Debug for Crew {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Crew").finish_non_exhaustive()
    }
}

impl Board {
    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect(NO_PANIC)
    }

    fn next_offer(&self) -> Option<Arc<dyn Offer>> {
        let mut queue = self.queue();
        while queue.offers.is_empty() && !queue.is_over {
            queue.sleepers += 1;
            queue = self.arrival.wait(queue).expect(NO_PANIC);
            queue.sleepers -= 1;
        }
        queue.offers.pop_front()
    }
}

impl Drop for Shift {
    fn drop(&mut self) {
        self.0.queue().is_over = true;
        self.0.arrival.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn each_task_is_done_once_whether_hands_are_prompt_or_never_come() {
        for hands in [0, 1, 4] {
            let ((crew, shift), runs) = (Crew::hire(), Arc::new(AtomicUsize::new(0)));
            let task = |number: usize| {
                let runs = runs.clone();
                Task::new(move || (runs.fetch_add(1, Ordering::Relaxed), number).1)
            };
            thread::scope(|threads| {
                let _shift = shift;
                (0..hands).for_each(|_| drop(threads.spawn(|| crew.work())));
                for _ in 0..1000 {
                    let tasks = Vec::from_iter((0..8).map(task));
                    crew.share(&tasks, 2);
                    assert_eq!(Task::finish_all(tasks), Vec::from_iter(0..8));
                }
                assert!(crew.0.as_ref().unwrap().queue().offers.len() < OFFERS_MAX + 8);
            });
            assert_eq!(runs.load(Ordering::Relaxed), 8000);
        }
    }

    #[test]
    fn a_hand_does_a_task_that_nobody_asks_for() {
        let ((crew, shift), (done, word)) = (Crew::hire(), mpsc::channel());
        thread::scope(|threads| {
            let (_shift, hand) = (shift, threads.spawn(|| crew.work()));
            crew.offer(&Task::new(move || done.send(thread::current().id())));
            assert_eq!(word.recv(), Ok(hand.thread().id()));
        });
    }
}
