//! The most sales a second that servers on some cores can take, and what each sale costs them.
//!
//! A `market` says what is sold. The `seamline` side offers it at one rate for each `step`, as a `search`
//! directs. The `postgres` side makes the same sales on the same cores afterwards, and the `report` compares them.
//!
//! Here alone the lab links the device library, so that hundreds of clients can share one process and skip their
//! disks. The servers are real processes, and cannot tell.

mod market;
mod options;
mod postgres;
mod report;
mod seamline;
mod search;
mod step;

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};

use crate::machine::{Cores, Nursery, make_room_for};
pub(crate) use market::Market;
pub use options::{Options, Rival, Share};
pub use report::Report;
pub(crate) use seamline::{Crowd, Servers};
use step::Step;

const DEFAULT_CORES_MAX: usize = 4;

/// Where a run takes place.
pub struct Bench {
    options: Options,
    /// The servers'.
    cores: Cores,
    seamline: PathBuf,
    scratch: PathBuf,
    nursery: Arc<Nursery>,
}

/// Moves this thread off the cores that the servers will have, and returns those. Call it before any other
/// thread is started, so that all of the load is kept off them.
pub fn reserve_cores(options: &Options) -> Result<Cores> {
    if options.cluster.is_some() && options.cores.is_none() {
        return Cores::allowed();
    }
    reserve(options.cores.clone(), DEFAULT_CORES_MAX)
}

/// The same for the chosen cores, or else for half of all, up to so many.
pub fn reserve(chosen: Option<Cores>, count_max: usize) -> Result<Cores> {
    let all = Cores::allowed()?;
    let reserved = chosen.unwrap_or(all.first(count_max.min(all.count() / 2)));
    ensure!(reserved.without(&all).is_none(), "--cores names a core that this process may not use");
    match all.without(&reserved) {
        Some(rest) => rest.pin_thread()?,
        None => eprintln!("warning: no core is left for the load, so it shares the servers'"),
    }
    Ok(reserved)
}

impl Bench {
    /// Checks the options. `scratch` is an empty directory for the servers' disks.
    pub fn new(
        options: Options,
        cores: Cores,
        seamline: PathBuf,
        scratch: PathBuf,
        nursery: Arc<Nursery>,
    ) -> Result<Self> {
        options.validate()?;
        make_room_for(options.clients, options.servers)?;
        // PostgreSQL may have to pass through it as another user.
        fs::set_permissions(&scratch, Permissions::from_mode(0o711))?;
        Ok(Self {
            options: Options { cores: Some(cores.clone()), ..options },
            cores,
            seamline,
            scratch,
            nursery,
        })
    }

    /// Fails if a sale is lost or shown twice, and not if the servers are slow.
    pub async fn run(self) -> Result<Report> {
        // Looked for first, so that nobody waits minutes to learn that it is missing.
        let programs = self
            .options
            .against
            .map(|Rival::Postgres| postgres::find_programs(self.options.postgres.as_deref()));
        let programs = programs.transpose()?;
        let (seamline, market) = seamline::measure(&self).await?;
        let postgres = match programs {
            Some(programs) => Some(postgres::measure(&self, programs, &market).await?),
            None => None,
        };
        Ok(Report::new(self.options, seamline, postgres))
    }
}
