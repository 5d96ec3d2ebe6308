//! Bad input gets a clear error, crashes nothing and loses nothing.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use seamline_core::limits::{KEY_BYTES_MAX, UPLOAD_FRAME_BYTES_MAX, VALUE_BYTES_MAX};
use seamline_core::protocol::ToServer;
use seamline_core::{Edit, InvalidGroup, Op};
use seamline_device::{Device, Error, Options};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;

/// Checks that server 1 still takes edits, and that `sold` holds only what was received before.
async fn assert_unharmed(cluster: &Cluster, sold: i64) {
    let device = cluster.device_at("inspector", north(), 1).await;
    receipt(&bump(&device, north(), "sold").await).await;
    in_time("a cut", device.sync()).await.unwrap();
    until_count(&device, north(), "sold", sold + 1).await;
}

fn write(key: &str, bytes: usize) -> Edit {
    Edit {
        scope: north(),
        key: key.to_owned(),
        op: Op::Write { replaces: Vec::new(), value: vec![0; bytes].into() },
    }
}

#[tokio::test]
async fn bad_frames_end_only_their_own_connection() {
    let cluster = Cluster::start(3).await;
    let raw = RawDevice::join(&cluster, north()).await;
    raw.upload(&cluster, 1, vec![add(north(), "sold")]).await.unwrap();

    assert!(raw.rejection_of(&cluster, &[0xff_u8; 20]).await.contains("malformed"));
    assert!(raw.rejection_of(&cluster, &()).await.contains("malformed"));
    // A list of claims that says it is 2^60 long.
    assert!(raw.rejection_of(&cluster, &(6_u8, 1_u64 << 60)).await.contains("malformed"));
    assert!(raw.rejection_of(&cluster, &"x".repeat(UPLOAD_FRAME_BYTES_MAX)).await.contains("over the limit"));
    assert!(raw.rejection_of(&cluster, &ToServer::Applied(1)).await.contains("welcome"));

    let mut plain = TcpStream::connect(cluster.address(1)).await.unwrap();
    plain.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
    in_time("the server to hang up", plain.read_to_end(&mut Vec::new())).await.ok();

    assert_unharmed(&cluster, 1).await;
}

#[tokio::test]
async fn a_server_takes_no_part_of_a_bad_group() {
    let cluster = Cluster::start(3).await;
    let raw = RawDevice::join(&cluster, north()).await;
    let cases = [
        (vec![write("large", VALUE_BYTES_MAX); 5], "split it"),
        (vec![write("large", VALUE_BYTES_MAX + 1)], "spread it over several rows"),
        (vec![write(&"k".repeat(KEY_BYTES_MAX + 1), 1)], "a key has"),
        (vec![write("$item/arena", 1)], "belong to Seamline"),
        (vec![add("nowhere".parse().unwrap(), "sold")], "no scope named nowhere"),
    ];
    for (mut edits, expected) in cases {
        edits.insert(0, add(north(), "sold"));
        let reason = raw.upload(&cluster, 1, edits).await.unwrap_err();
        assert!(reason.contains(expected), "{reason}");
    }
    assert_unharmed(&cluster, 0).await;
}

#[tokio::test]
async fn a_device_rejects_a_bad_group_before_saving_it() {
    let cluster = Cluster::start(3).await;
    let device = cluster.device("till", north()).await;
    receipt(&bump(&device, north(), "sold").await).await;

    let wrong_type = device.transact(|tx| tx.put(north(), "sold", "many")).await;
    assert!(matches!(wrong_type, Err(Error::WrongType { .. })), "{wrong_type:?}");
    let too_large = device.transact(|tx| {
        tx.add(north(), "sold", 1)?;
        (0..5).try_for_each(|part| tx.put(north(), &format!("large/{part}"), vec![0; VALUE_BYTES_MAX]))
    });
    assert!(matches!(too_large.await, Err(Error::InvalidGroup(InvalidGroup::TooLarge(_)))));

    receipt(&bump(&device, north(), "sold").await).await;
    assert_unharmed(&cluster, 2).await;
}

#[tokio::test]
async fn a_bad_configuration_is_explained() {
    let cluster = Cluster::configure(3).await;
    let good = fs::read_to_string(cluster.path("draft.toml")).unwrap();
    let cases = [
        (good.replace("address", "adress"), "unknown field `adress`"),
        (format!("colour = 1\n{good}"), "unknown field `colour`"),
        (good.replace("[1, 2, 3]", "[1, 2, 9]"), "names server 9"),
        (good.replace("[1, 2, 3]", "[1, 2]"), "exactly 3 different servers"),
        (good.replace("id = 2", "id = 1"), "two servers have the id 1"),
        (good.replace("north", "south"), "two scopes have the name south"),
        (good.replace("north", "North"), "not a scope name"),
        (good.replace(&cluster.address(1).to_string(), "somewhere"), "must be HOST:PORT"),
        (good.replacen("tour", "world", 1), "the root scope world"),
        ("not TOML".to_owned(), "cannot use the configuration"),
    ];
    for (config, expected) in cases {
        fs::write(cluster.path("bad.toml"), config).unwrap();
        assert_fails(&mut cluster.command("init", "new --config bad.toml"), expected).await;
        assert_fails(
            &mut cluster.command("server", "--config bad.toml --identity server-1.pem --data new"),
            expected,
        )
        .await;
        assert!(!cluster.path("new").exists());
    }
    assert_fails(&mut cluster.command("init", ". --config draft.toml"), "already holds a cluster").await;
    let token = |arguments| cluster.command("token", &format!("--cluster . --name till {arguments}"));
    assert_fails(&mut token("--home west --role member"), "no scope named west").await;
    assert_fails(&mut token("--home north"), "no role named till").await;
}

#[tokio::test]
async fn a_second_process_cannot_use_a_directory() {
    let cluster = Cluster::start(3).await;
    let device = cluster.device("till", north()).await;
    receipt(&bump(&device, north(), "sold").await).await;

    assert_fails(&mut cluster.server_command(1), "another process is using it").await;
    assert!(matches!(Device::open(Options::new(cluster.path("till"))).await, Err(Error::InUse(_))));
    assert_unharmed(&cluster, 1).await;
}

#[tokio::test]
async fn a_server_leaves_alone_a_directory_that_is_not_for_it() {
    let (mut cluster, other) = tokio::join!(Cluster::start(3), Cluster::configure(3));
    receipt(&bump(&cluster.device("till", north()).await, north(), "sold").await).await;
    cluster.kill(1).await;

    assert_fails(cluster.server_command(1).arg("--found"), "--found is only for").await;
    for identity in [cluster.path("server-2.pem"), other.path("server-1.pem")] {
        let mut server = cluster.command("server", "--config cluster.toml --data data-1 --identity");
        assert_fails(server.arg(identity), "it belongs to server 1 of cluster").await;
    }
    let path = cluster.path("data-1/stamp");
    let stamp = fs::read_to_string(&path).unwrap();
    fs::write(&path, "seamline server data, format 1\nserver 1\n").unwrap();
    assert_fails(&mut cluster.server_command(1), "format 1, which this release cannot read").await;

    fs::write(&path, stamp).unwrap();
    cluster.restart(1);
    assert_unharmed(&cluster, 1).await;
}

#[tokio::test]
async fn the_advice_for_a_damaged_stamp_works() {
    let mut cluster = Cluster::start(3).await;
    receipt(&bump(&cluster.device("till", north()).await, north(), "sold").await).await;
    cluster.kill(1).await;
    let path = cluster.path("data-1/stamp");
    let stamp = fs::read_to_string(&path).unwrap();
    fs::write(&path, stamp.replace("format", "gormat")).unwrap();
    assert_fails(&mut cluster.server_command(1), "delete that one file").await;

    fs::remove_file(&path).unwrap();
    cluster.restart(1);
    cluster.until_all_serve().await;
    assert_eq!(fs::read_to_string(&path).unwrap(), stamp);
    assert_unharmed(&cluster, 1).await;
}

#[tokio::test]
async fn no_other_user_can_read_a_servers_data_even_if_its_folders_existed() {
    let mut cluster = Cluster::configure(3).await;
    let folders = ["lanes", "seams", "state"].map(|name| cluster.path("data-1").join(name));
    for folder in &folders {
        fs::create_dir_all(folder).unwrap();
        fs::set_permissions(folder, fs::Permissions::from_mode(0o755)).unwrap();
    }
    for server in 1..=3 {
        cluster.spawn(server, cluster.server_command(server).arg("--found"));
    }
    cluster.until_all_serve().await;
    for folder in folders {
        assert_eq!(folder.metadata().unwrap().permissions().mode() & 0o077, 0, "{folder:?}");
    }
}

#[tokio::test]
async fn a_device_leaves_alone_a_database_of_an_unknown_format() {
    let cluster = Cluster::start(3).await;
    let device = cluster.device("till", north()).await;
    cluster.let_reach(&device, &[]);
    bump(&device, north(), "sold").await;
    device.close().await;

    let add_to_version = |change: i32| {
        let database = rusqlite::Connection::open(cluster.path("till/device.db")).unwrap();
        let version: i32 = database.pragma_query_value(None, "user_version", |row| row.get(0)).unwrap();
        database.pragma_update(None, "user_version", version + change).unwrap();
    };
    let open = || Device::open(Options::new(cluster.path("till")));
    add_to_version(1);
    assert!(matches!(open().await, Err(Error::UnknownFormat { .. })));

    add_to_version(-1);
    in_time("its outbox to empty", open().await.unwrap().sync()).await.unwrap();
    assert_unharmed(&cluster, 1).await;
}
