//! A real [`Device`] on real files. It enrols over TLS, and then its cluster is gone.
#![allow(
    clippy::unwrap_used,
    clippy::disallowed_methods,
    reason = "these tests do real I/O, and fail by panicking"
)]

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::try_join_all;
use seamline_core::{Incarnation, ServerInfo, Topology};
use seamline_device::*;
use seamline_link::{Acceptor, Application, Authority};
use tempfile::tempdir;
use tokio::net::TcpListener;

async fn enrolled(directory: &Path) -> Device {
    enrol(directory).await.unwrap()
}

async fn enrol(directory: &Path) -> Result<Device, Error> {
    let (authority, server, root) = (Authority::generate(), ServerId(1), "tour".parse().unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let info = ServerInfo { address: listener.local_addr().unwrap().to_string(), region: String::new() };
    let topology = Topology {
        incarnation: Incarnation::FIRST,
        roles: Default::default(),
        revoked: Default::default(),
        distrust: Default::default(),
        sealed_scopes: Default::default(),
        stock_scopes: Default::default(),
        version: 1,
        root,
        servers: [(server, info)].into(),
        scopes: [(root, vec![server])].into(),
    };
    let expires = SystemTime::now() + Duration::from_secs(3600);
    let token = authority.token(&topology, "till", root, Role::Member, expires).unwrap();
    let admit = async move {
        let (identity, (stream, _)) =
            (authority.server_identity(server, Incarnation::FIRST), listener.accept().await.unwrap());
        let (_, link) = Acceptor::new(&identity).unwrap().accept(stream).await.unwrap();
        let application = Application::receive(link, &identity, SystemTime::now()).await.unwrap();
        application.answer(Ok(topology)).await.unwrap();
    };
    tokio::spawn(admit);
    Device::open(Options::new(directory).token(token)).await
}

#[tokio::test]
async fn saved_groups_are_there_after_reopening_with_no_token_and_no_network() {
    let directory = tempdir().unwrap();
    let device = enrolled(directory.path()).await;
    let (home, holder) = (device.home(), device.holder());
    try_join_all((0..500).map(|_| device.transact(|tx| tx.add(home, "n", 1)))).await.unwrap();
    let last = device.commit(|tx| tx.put(home, "k", "v")).unwrap();
    device.close().await;
    assert_eq!(last.saved().await, Ok(()));
    assert!(matches!(last.received().await, Err(Error::Stopped(_))));

    let device = Device::open(Options::new(directory.path())).await.unwrap();
    let status = device.status().unwrap();
    assert_eq!((status.outbox_groups, status.restored, device.holder()), (501, false, holder));
}

#[tokio::test]
async fn offline_a_limited_transaction_is_refused_or_left_pending() {
    let directory = tempdir().unwrap();
    let device = enrolled(directory.path()).await;
    let basket = Basket::new([Need::count(device.home(), "cap", 1)]).wait(Duration::from_secs(600));
    // Spawned, which shows that these futures can move between threads.
    let task = tokio::spawn(async move {
        let refused = device.spend(basket.clone(), |_, _| Ok::<_, Error>(())).await.unwrap();
        assert!(matches!(refused, Outcome::Refused(Refused { need: 0, reason: Refusal::Offline })));
        let pending = device.spend_or_defer(basket, "p", "intent", |_, spends| Ok::<_, Error>(spends)).await;
        assert!(matches!(pending.unwrap(), Outcome::Pending(Commit { value: None, .. })));
        assert_eq!(device.pendings().unwrap()[0].intent, "intent");
        assert_eq!(device.stock_report(device.home(), true).await, Err(Error::Offline));
        assert!(device.settle(|_, _, _| Ok::<_, Error>(())).now_or_never().is_none());
    });
    task.await.unwrap();
}

#[tokio::test]
async fn a_database_is_a_copy_if_it_is_older_than_its_witness() {
    let directory = tempdir().unwrap();
    let (database, backup) = (directory.path().join("device.db"), directory.path().join("backup"));
    let device = enrolled(directory.path()).await;
    device.transact(|tx| tx.add(device.home(), "n", 1)).await.unwrap();
    device.close().await;
    fs::copy(&database, &backup).unwrap();
    Device::open(Options::new(directory.path())).await.unwrap().close().await;

    fs::copy(&backup, &database).unwrap();
    let copy = Device::open(Options::new(directory.path())).await.unwrap();
    assert_ne!(copy.holder(), device.holder());
    assert!(copy.status().is_ok_and(|status| status.restored && status.outbox_groups == 1));
}

#[tokio::test]
async fn a_database_that_is_restored_after_a_kill_is_a_copy_too() {
    let (directory, killed) = (tempdir().unwrap(), tempdir().unwrap());
    enrolled(directory.path()).await.close().await;
    let backup = fs::read(directory.path().join("device.db")).unwrap();
    Device::open(Options::new(directory.path())).await.unwrap().close().await;
    let device = Device::open(Options::new(directory.path())).await.unwrap();
    device.transact(|tx| tx.add(device.home(), "n", 1)).await.unwrap();
    for file in fs::read_dir(directory.path()).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), killed.path().join(file.file_name())).unwrap();
    }

    fs::write(killed.path().join("device.db"), backup).unwrap();
    assert_ne!(Device::open(Options::new(killed.path())).await.unwrap().holder(), device.holder());
}

#[tokio::test]
async fn a_kill_just_after_the_first_open_keeps_the_holder() {
    let directory = tempdir().unwrap();
    let device = enrolled(directory.path()).await;
    let killed = snapshot_of(directory.path());
    assert_eq!(Device::open(Options::new(killed.path())).await.unwrap().holder(), device.holder());
}

/// A kill would keep the new holder anyway. A power cut does only after a sync, and a new witness is the sign of one.
#[tokio::test]
async fn a_restored_copy_has_synced_its_new_holder_by_the_time_it_opens() {
    let directory = tempdir().unwrap();
    let witness = || {
        let copy = snapshot_of(directory.path());
        seamline_device_store::Disk::open(copy.path(), &copy.path().join("witness")).unwrap().2
    };
    enrolled(directory.path()).await.close().await;
    let backup = fs::read(directory.path().join("device.db")).unwrap();
    let original = Device::open(Options::new(directory.path())).await.unwrap();
    original.close().await;
    let before = witness();

    fs::write(directory.path().join("device.db"), backup).unwrap();
    let copy = Device::open(Options::new(directory.path())).await.unwrap();
    assert_ne!(copy.holder(), original.holder());
    assert_ne!(witness(), before);
}

/// The runtime has one thread, so a device that has just opened does nothing before its files are copied.
fn copy_of(directory: &Path) -> tempfile::TempDir {
    let copy = tempdir().unwrap();
    for file in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    copy
}

/// The files as a kill would leave them on the same disk.
fn snapshot_of(directory: &Path) -> tempfile::TempDir {
    let copy = copy_of(directory);
    seamline_device_store::pass_for_original(&copy.path().join("witness")).unwrap();
    copy
}

#[tokio::test]
async fn a_copy_is_noticed_also_if_the_app_names_its_witness() {
    let directory = tempdir().unwrap();
    let original = enrolled(directory.path()).await;
    original.close().await;
    let copy = copy_of(directory.path());
    for (directory, is_copy) in [(copy.path(), true), (directory.path(), false)] {
        let device = Device::open(Options::new(directory).witness(directory.join("witness"))).await.unwrap();
        assert_eq!(device.holder() != original.holder(), is_copy);
    }
}

#[tokio::test]
async fn a_file_url_is_refused_before_any_file_is_made() {
    let directory = tempdir().unwrap();
    let url = format!("file://{}", directory.path().display());
    for options in [Options::new(&url), Options::new(directory.path()).witness(format!("{url}/witness"))] {
        assert!(matches!(Device::salvage(&options).await, Err(Error::InvalidArgument(_))));
        assert!(matches!(Device::open(options).await, Err(Error::InvalidArgument(_))));
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn a_directory_that_cannot_be_used_gets_a_clear_error() {
    let directory = tempdir().unwrap();
    let open = || Device::open(Options::new(directory.path()));
    assert!(matches!(open().await, Err(Error::NotEnrolled(_))));

    let device = enrolled(directory.path()).await;
    assert!(matches!(open().await, Err(Error::InUse(_))));
    device.close().await;

    let database = directory.path().join("device.db");
    rusqlite::Connection::open(&database).unwrap().pragma_update(None, "user_version", 99).unwrap();
    assert!(matches!(open().await, Err(Error::UnknownFormat { found: 99, .. })));

    fs::write(&database, [7; 8192]).unwrap();
    assert!(matches!(open().await, Err(Error::Storage(StorageError::Damaged(_)))));
}

#[tokio::test]
async fn memos_are_all_found_while_many_megabytes_are_filed_and_after_reopening() {
    let directory = tempdir().unwrap();
    let device = enrolled(directory.path()).await;
    let name = |number: u64| format!("{:03}/{number}/{}", number * 7919 % 450, "x".repeat(200));
    let has_all = |device: &Device, count: u64| {
        let has = |number| device.read(|view| view.has_memo(&name(number))).unwrap();
        (0..count).step_by(7).all(has) && !has(count)
    };
    for step in 0..60 {
        let commit = device.transact(|tx| {
            (step * 1000..(step + 1) * 1000).for_each(|number| tx.memo(&name(number)));
            tx.add(device.home(), "n", 1)
        });
        commit.await.unwrap();
        assert!(step % 10 != 9 || has_all(&device, (step + 1) * 1000));
    }
    device.close().await;
    assert!(has_all(&Device::open(Options::new(directory.path())).await.unwrap(), 60_000));
}

#[tokio::test]
async fn no_other_user_can_read_its_files_even_in_a_directory_that_is_open_to_them() {
    let directory = tempdir().unwrap();
    let open_to_all = |path: &Path| fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
    let assert_private = || {
        for file in fs::read_dir(directory.path()).unwrap().map(Result::unwrap) {
            let metadata = file.metadata().unwrap();
            assert!(metadata.len() == 0 || metadata.permissions().mode() & 0o077 == 0, "{file:?}");
        }
    };
    open_to_all(directory.path());
    let device = enrolled(directory.path()).await;
    assert_private();
    device.close().await;

    ["device.db", "device.key"].iter().for_each(|name| open_to_all(&directory.path().join(name)));
    let _device = Device::open(Options::new(directory.path())).await.unwrap();
    assert_private();
}

/// It has SQLite's log, and the key is in that.
#[tokio::test]
async fn nor_can_they_once_a_backup_of_an_open_device_has_come_back_open_to_them() {
    let directory = tempdir().unwrap();
    enrolled(directory.path()).await.close().await;
    let device = Device::open(Options::new(directory.path())).await.unwrap();
    device.transact(|tx| tx.put(device.home(), "customer", "Ada")).await.unwrap();
    let copy = copy_of(directory.path());
    let files = || fs::read_dir(copy.path()).unwrap().map(|file| file.unwrap().path());
    assert!(copy.path().join("device.db-wal").metadata().unwrap().len() > 0);
    files().for_each(|path| fs::set_permissions(path, fs::Permissions::from_mode(0o644)).unwrap());
    let _restored = Device::open(Options::new(copy.path())).await.unwrap();
    for path in files() {
        let metadata = path.metadata().unwrap();
        assert!(metadata.len() == 0 || metadata.permissions().mode() & 0o077 == 0, "{path:?}");
    }
}

#[tokio::test]
async fn with_the_default_witness_a_copied_directory_is_a_copy_and_a_renamed_one_is_not() {
    let scratch = tempdir().unwrap();
    let [original, copy, renamed] = ["original", "copy", "renamed"].map(|name| scratch.path().join(name));
    let device = enrolled(&original).await;
    device.transact(|tx| tx.add(device.home(), "n", 1)).await.unwrap();
    device.close().await;
    fs::create_dir(&copy).unwrap();
    for file in fs::read_dir(&original).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.join(file.file_name())).unwrap();
    }
    fs::rename(&original, &renamed).unwrap();

    assert!(Device::open(Options::new(copy)).await.unwrap().status().unwrap().restored);
    assert_eq!(Device::open(Options::new(renamed)).await.unwrap().holder(), device.holder());
}

/// These tests have one thread, so no sync ends until they wait.
#[tokio::test]
async fn a_failed_transaction_is_answered_only_once_all_that_it_saw_is_saved() {
    let directory = tempdir().unwrap();
    let device = enrolled(directory.path()).await;
    let home = device.home();
    let has_refund = |view: &View<'_>| view.has_memo("refunded");
    let refund = |tx: &mut Transaction<'_>| {
        if has_refund(tx)? {
            return Err(Error::InvalidArgument("already refunded".into()));
        }
        tx.memo("refunded");
        tx.add(home, "refunds", 1)
    };
    let first = device.commit(refund).unwrap();
    assert_eq!((device.read(has_refund), device.rehearse(refund)), (Ok(false), Ok(())));

    assert!(matches!(device.transact(refund).await, Err(Error::InvalidArgument(_))));
    assert_eq!(first.saved().now_or_never(), Some(Ok(())), "it told of an unsaved refund");
    assert_eq!(device.read(has_refund), Ok(true));
}

#[tokio::test]
async fn a_read_of_the_latest_state_waits_until_that_is_saved() {
    let directory = tempdir().unwrap();
    let device = enrolled(directory.path()).await;
    let note = |tx: &mut Transaction<'_>| {
        tx.memo("noted");
        tx.add(device.home(), "notes", 1)
    };
    let commit = device.commit(note).unwrap();
    assert_eq!(device.read_latest(|view| view.has_memo("noted")).await, Ok(true));
    assert_eq!(commit.saved().now_or_never(), Some(Ok(())));
}

/// The last run may have been killed between a sale and its witness. This one shows that sale from the start.
#[tokio::test]
async fn the_witness_has_moved_by_the_time_that_a_device_is_open() {
    let directory = tempdir().unwrap();
    enrolled(directory.path()).await.close().await;
    // What follows these bytes changes whenever the files are opened.
    let witness = || fs::read(directory.path().join("witness")).unwrap()[..32].to_vec();
    let before = witness();
    let _device = Device::open(Options::new(directory.path())).await.unwrap();
    assert_ne!(witness(), before);
}

/// The original goes on as if that sale had never been begun, and so may sell its units to somebody else.
#[tokio::test]
async fn a_copy_from_the_middle_of_a_sale_that_a_power_cut_undid_does_not_bring_it_back() {
    for has_own_place in [false, true] {
        let (directory, place) = (tempdir().unwrap(), tempdir().unwrap());
        let open = async |directory: &Path| {
            let options = Options::new(directory);
            let witness = place.path().join("witness");
            Device::open(if has_own_place { options.witness(witness) } else { options }).await.unwrap()
        };
        let sales = |device: &Device| {
            let has = |name| device.read(|view| view.has_memo(name)).unwrap();
            (has("saved"), has("unsaved"), device.status().unwrap().outbox_groups)
        };
        enrolled(directory.path()).await.close().await;
        let device = open(directory.path()).await;
        let home = device.home();
        let sale = |name| {
            move |tx: &mut Transaction<'_>| {
                tx.memo(name);
                tx.add(home, "sold", 1)
            }
        };
        device.transact(sale("saved")).await.unwrap();
        let after_the_cut = copy_of(directory.path());
        let _unsaved = device.commit(sale("unsaved")).unwrap();
        let backup = copy_of(directory.path());
        device.close().await;

        let original = open(after_the_cut.path()).await;
        assert_eq!(sales(&original), (true, false, 1));
        original.close().await;
        let copy = open(backup.path()).await;
        assert_eq!(sales(&copy), (true, false, 1), "the copy uploads a sale that was undone");
    }
}

/// That sync writes the witness from before the sale. There is one thread for the disk, which the test keeps busy.
#[test]
fn a_copy_has_no_sale_that_only_an_earlier_groups_sync_took_to_the_disk() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build();
    runtime.unwrap().block_on(async {
        let directory = tempdir().unwrap();
        let device = enrolled(directory.path()).await;
        let home = device.home();
        device.transact(|tx| tx.add(home, "saved", 1)).await.unwrap();
        let (release, released) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || released.recv());

        let _earlier = device.commit(|tx| tx.add(home, "earlier", 1)).unwrap();
        tokio::task::yield_now().await;
        let _sale = device.commit(|tx| tx.add(home, "sold", 1)).unwrap();
        let original = directory.path().to_owned();
        let backup = tokio::task::spawn_blocking(move || copy_of(&original));
        drop(release);
        let backup = backup.await.unwrap();

        let copy = Device::open(Options::new(backup.path())).await.unwrap();
        assert_eq!(copy.status().unwrap().outbox_groups, 2);
    });
}

/// A till with twenty sales as a kill leaves it. If it `was_closed` once, its key is in its database of one block.
async fn killed_with_sales(was_closed: bool) -> (tempfile::TempDir, Identity) {
    let directory = tempdir().unwrap();
    let mut device = enrolled(directory.path()).await;
    if was_closed {
        device.close().await;
        Device::open(Options::new(directory.path())).await.unwrap().close().await;
        device = Device::open(Options::new(directory.path())).await.unwrap();
    }
    for _ in 0..20 {
        device.transact(|tx| tx.add(device.home(), "sold", 1)).await.unwrap();
    }
    (copy_of(directory.path()), device.identity().clone())
}

#[tokio::test]
async fn no_one_harm_parts_a_tills_sales_from_its_key() {
    for (was_closed, name) in [(true, "device.db"), (false, "device.journal-0"), (true, "device.key")] {
        let (killed, identity) = killed_with_sales(was_closed).await;
        let intact = fs::read(killed.path().join(name)).unwrap_or_default();
        let used = Vec::from_iter((0..intact.len()).filter(|at| intact[*at] != 0));
        for &at in used.iter().step_by(used.len() / 12 + 1) {
            let damaged = copy_of(killed.path());
            fs::write(
                damaged.path().join(name),
                [&intact[..at], &[intact[at] ^ 1], &intact[at + 1..]].concat(),
            )
            .unwrap();
            let options = Options::new(damaged.path());
            Device::salvage(&options).await.unwrap();
            let device = Device::open(options).await.unwrap();
            assert!(
                device.status().unwrap().outbox_groups >= 19 && *device.identity() == identity,
                "{name} at {at}"
            );
            assert!(seamline_device_store::read_spare(damaged.path()).is_some());
        }
    }
}

/// Servers would refuse those sales for ever, and with them all that the new device confirmed.
#[tokio::test]
async fn a_till_that_has_lost_its_enrolment_does_not_enrol_as_another_with_its_sales() {
    let (killed, _) = killed_with_sales(false).await;
    let path = killed.path().join("device.journal-0");
    let mut journal = fs::read(&path).unwrap();
    // After its sector's tag, the first record has its length. The second begins a sector of its own.
    let first_bytes = 8 + u32::from_le_bytes(*journal[8..].first_chunk().unwrap()) as usize;
    let second = first_bytes.div_ceil(500) * 512;
    journal[second + 100] ^= 1;
    fs::write(path, journal).unwrap();
    fs::remove_file(killed.path().join("device.key")).ok();
    Device::salvage(&Options::new(killed.path())).await.unwrap().unwrap();
    let opened = enrol(killed.path()).await;
    assert!(opened.is_err_and(|error| error.to_string().contains("only its own token")));
}

/// Its error may tell of something unsaved, such as the device's revocation.
#[tokio::test]
async fn a_basket_that_cannot_be_opened_is_answered_only_once_all_is_saved() {
    let directory = tempdir().unwrap();
    let device = enrolled(directory.path()).await;
    let earlier = device.commit(|tx| tx.add(device.home(), "n", 1)).unwrap();
    let basket = Basket::new([Need::count("nowhere".parse().unwrap(), "cap", 1)]);
    assert!(device.spend(basket, |_, _| Ok::<_, Error>(())).await.is_err());
    assert_eq!(earlier.saved().now_or_never(), Some(Ok(())));
}

#[tokio::test]
async fn a_kill_undoes_no_watch_and_no_unwatch() {
    let directory = tempdir().unwrap();
    let device = enrolled(directory.path()).await;
    device.watch(device.home(), "locker/").unwrap();
    let watching = snapshot_of(directory.path());
    device.unwatch(device.home(), "locker/").unwrap();
    for (killed, shapes) in [(watching, 1), (snapshot_of(directory.path()), 0)] {
        let reopened = Device::open(Options::new(killed.path())).await.unwrap();
        assert_eq!((reopened.shapes().unwrap().len(), reopened.holder()), (shapes, device.holder()));
    }
}
