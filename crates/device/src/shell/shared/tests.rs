use std::fs;
use std::path::Path;
use std::time::Duration;

use seamline_core::{DeviceId, Identity, Incarnation, Role, ServerId, ServerInfo, Topology};
use seamline_device_store::Disk;

use super::*;
use crate::io::DISK_RETRY_INTERVAL;
use crate::{Output, Setup, SyncFailure};

const THREE_DAYS: Duration = Duration::from_secs(3 * 24 * 3600);

/// A device with one edit, which it made at `unix_time` by the wall clock and just now by the monotonic one.
fn with_an_edit(directory: &Path, unix_time: Duration) -> Shared {
    let (store, _, witness) = Disk::open(directory, &directory.join("witness")).unwrap();
    let (server, home) = (ServerId(1), "tour".parse().unwrap());
    let topology = Topology {
        root: home,
        scopes: [(home, vec![server])].into(),
        servers: [(server, ServerInfo { address: "nowhere".into(), region: String::new() })].into(),
        version: 1,
        incarnation: Incarnation::FIRST,
        revoked: Default::default(),
        roles: Default::default(),
        stock_scopes: Default::default(),
        sealed_scopes: Default::default(),
        distrust: Default::default(),
    };
    let identity = Identity { device: DeviceId(1), name: "till".into(), home, role: Role::Member };
    let setup = Setup {
        identity,
        topology,
        witness,
        seed: 0,
        unix_time,
        tidy_step_rows: Setup::TIDY_STEP_ROWS,
        tenure: Default::default(),
    };
    let mut replica = Replica::open(Moment::default(), store, setup).unwrap();
    replica.commit(Moment::default(), |transaction| transaction.add(home, "visitors", 1)).unwrap();
    Shared::new(replica, Instant::now(), false, std::sync::Weak::new())
}

#[test]
fn the_outboxs_age_counts_the_time_that_a_phone_slept() {
    let directory = tempfile::tempdir().unwrap();
    let shared = with_an_edit(directory.path(), SystemTime::UNIX_EPOCH.elapsed().unwrap() - THREE_DAYS);
    assert!(shared.status().unwrap().outbox_age >= Some(THREE_DAYS));
}

/// The Python SDK's tests make a real fork.
#[test]
fn in_another_process_calls_fail_at_once_and_a_drop_writes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let mut shared = with_an_edit(directory.path(), Duration::ZERO);
    let database = || fs::read(directory.path().join("device.db")).unwrap();
    let before = database();
    shared.process += 1;

    let held_at_the_fork = shared.state.lock().unwrap();
    assert!(matches!(shared.call(|_, _| Ok(())), Err(Error::Stopped(why)) if why.contains("fork")));
    assert!(futures::executor::block_on(shared.all_saved()).is_err());
    drop(held_at_the_fork);
    drop(shared);
    assert!(database() == before);
    let reopened = Disk::open(directory.path(), &directory.path().join("witness"));
    assert!(matches!(reopened, Err(seamline_device_store::Error::InUse(_))));
}

/// The driver's sync fails, room is made, and a call's own sync succeeds. Only then does the driver report.
#[test]
fn a_failure_that_is_reported_after_the_disk_has_worked_again_refuses_no_call() {
    let directory = tempfile::tempdir().unwrap();
    let shared = with_an_edit(directory.path(), Duration::ZERO);
    let mut state = shared.lock();
    let replica = state.open_replica().unwrap();
    let begins_sync =
        |replica: &mut Replica<Store>, now| replica.poll(now).iter().any(|it| matches!(it, Output::Sync(_)));
    let full = || Err(SyncFailure::Witness("no space left".into()));
    assert!(begins_sync(replica, Moment::default()));
    replica.synced(Moment::default(), full());
    let now = Moment(DISK_RETRY_INTERVAL);
    assert!(begins_sync(replica, now));

    replica.note_disk_works();
    replica.synced(now, full());
    assert_eq!(replica.check_saving(), Ok(()));
    assert!(begins_sync(replica, now), "it is repeated at once");
    replica.synced(now, full());
    assert!(replica.check_saving().is_err());
}
