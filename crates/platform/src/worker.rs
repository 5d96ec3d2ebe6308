//! A thread for one caller's blocking jobs.
//!
//! Tokio's pool takes a contended lock and a timer for each job, and hands jobs that follow each other closely to two threads in turn.

use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};

use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;

/// Runs jobs in order. Dropping it waits for them.
#[derive(Default)]
pub struct Worker(Option<Running>);

struct Running {
    jobs: Sender<Job>,
    thread: JoinHandle<()>,
    process: u32,
}

impl Worker {
    /// The outcome is an error if a job has panicked, or no thread could be started.
    pub fn run<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, outcome) = oneshot::channel();
        if self.0.is_none() {
            let (jobs, queue) = mpsc::channel::<Job>();
            let thread =
                thread::Builder::new().name("sync".into()).spawn(|| queue.into_iter().for_each(|job| job()));
            self.0 = thread.ok().map(|thread| Running { jobs, thread, process: crate::process::id() });
        }
        if let Some(running) = &self.0 {
            running.jobs.send(Box::new(|| drop(sender.send(work())))).ok();
        }
        outcome
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        match self.0.take() {
            Some(Running { jobs, thread, process }) if process == crate::process::id() => {
                drop(jobs);
                thread.join().ok();
            }
            // A forked child has no such thread.
            inherited => std::mem::forget(inherited),
        }
    }
}
