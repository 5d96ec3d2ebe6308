//! Groups get everywhere, once, whole, and after their causes.

use seamline_core::Shape;
use seamline_device::{Device, Entry, Error};

use crate::harness::*;

fn everything(device: &Device) -> Vec<Entry> {
    device.read(|view| view.scan(north(), "")).unwrap()
}

#[tokio::test]
async fn two_devices_edit_offline_and_converge_through_different_servers() {
    let cluster = Cluster::start(3).await;
    let (ada, bob) = (cluster.device_at("ada", north(), 3).await, cluster.device_at("bob", north(), 3).await);
    let opening = ada.transact(|tx| {
        tx.put(north(), "notice", "open")?;
        tx.insert_member(north(), "crew", "cy")?;
        tx.add(north(), "visitors", 1)
    });
    opening.await.unwrap();
    until_count(&bob, north(), "visitors", 1).await;

    cluster.let_reach(&ada, &[]);
    cluster.let_reach(&bob, &[]);
    let by_ada = ada.transact(|tx| {
        tx.put(north(), "sign", "left")?;
        tx.remove(north(), "notice")?;
        tx.remove_member(north(), "crew", "cy")?;
        tx.add(north(), "visitors", 10)
    });
    let by_bob = bob.transact(|tx| {
        tx.put(north(), "sign", "right")?;
        tx.insert_member(north(), "crew", "cy")?;
        tx.add(north(), "visitors", 100)
    });
    tokio::try_join!(by_ada, by_bob).unwrap();
    assert_eq!((count(&ada, north(), "visitors"), count(&bob, north(), "visitors")), (11, 101));

    tokio::join!(cluster.move_to(&ada, 1), cluster.move_to(&bob, 2));
    for device in [&ada, &bob] {
        until_count(device, north(), "visitors", 111).await;
        in_time("an empty outbox", device.sync()).await.unwrap();
    }
    assert_eq!(everything(&ada), everything(&bob));
    ada.read(|view| {
        assert_eq!(
            view.entry(north(), "sign")?.unwrap().values().collect::<Vec<_>>(),
            [&b"right"[..], b"left"]
        );
        assert_eq!(view.get(north(), "notice")?, None);
        assert_eq!(view.members(north(), "crew")?, ["cy"]);
        Ok::<_, Error>(())
    })
    .unwrap();
}

#[tokio::test]
async fn a_group_uploaded_through_two_servers_counts_once() {
    let cluster = Cluster::start(4).await;
    let (left, right) =
        (cluster.device_at("left", north(), 1).await, cluster.device_at("right", north(), 2).await);
    let author = RawDevice::join(&cluster, north()).await;

    // Neither side can know that the other has the group, so it enters two lanes.
    cluster.set_linked(&[1, 4], &[2, 3], false);
    for server in [1, 2] {
        author.upload(&cluster, server, vec![add(north(), "sold"), add(tour(), "sold")]).await.unwrap();
    }
    cluster.set_linked(&[1, 4], &[2, 3], true);

    // Each of these comes after its own side's copy.
    for device in [&left, &right] {
        until_count(device, north(), "sold", 1).await;
        bump(device, north(), "after").await;
    }
    for device in [&left, &right] {
        until_count(device, north(), "after", 2).await;
        assert_eq!((count(device, north(), "sold"), count(device, tour(), "sold")), (1, 1));
    }
}

#[tokio::test]
async fn a_device_that_vanishes_after_others_built_on_its_edit_delays_nobody() {
    let cluster = Cluster::start(3).await;
    let (author, builder, reader) = tokio::join!(
        cluster.device_at("author", north(), 1),
        cluster.device_at("builder", north(), 2),
        cluster.device_at("reader", north(), 3),
    );
    cluster.let_reach(&reader, &[]);
    bump(&author, north(), "foundation").await;
    until_count(&builder, north(), "foundation", 1).await;

    // Its server is never told, and it takes an edit with it.
    cluster.let_reach(&author, &[]);
    bump(&author, north(), "never-sent").await;
    author.close().await;

    receipt(&bump(&builder, north(), "wall").await).await;
    cluster.move_to(&reader, 3).await;
    until_count(&reader, north(), "wall", 1).await;
    assert_eq!((count(&reader, north(), "foundation"), count(&reader, north(), "never-sent")), (1, 0));
}

/// The chain is tour/cause, south/middle, north/effect. Neither the reader nor its server holds `south`, and
/// the effect takes a direct link to that server while the cause has none.
#[tokio::test]
async fn causes_are_respected_through_a_scope_that_the_reader_does_not_hold() {
    const ROUNDS: i64 = 25;
    let cluster = Cluster::start(6).await;
    let (first, second, third, reader) = tokio::join!(
        cluster.device_at("first", south(), 4),
        cluster.device_at("second", south(), 5),
        cluster.device_at("third", south(), 6),
        cluster.device_at("reader", north(), 1),
    );
    third.unwatch(tour(), "").unwrap();
    cluster.set_linked(&[4, 5], &[1, 2, 3], false);

    let write = async {
        for round in 1..=ROUNDS {
            bump(&first, tour(), "cause").await;
            until_count(&second, tour(), "cause", round).await;
            bump(&second, south(), "middle").await;
            until_count(&third, south(), "middle", round).await;
            bump(&third, north(), "effect").await;
        }
    };
    let mut changes = reader.live([Shape::new(tour(), "cause"), Shape::new(north(), "effect")]).unwrap();
    let read = async {
        let (mut cause, mut effect) = (0, 0);
        while effect < ROUNDS {
            for entry in in_time("the next effect", changes.next()).await.unwrap().entries {
                *(if entry.key == "cause" { &mut cause } else { &mut effect }) = entry.count();
            }
            assert!(cause >= effect, "effect {effect} was shown with only cause {cause}");
        }
    };
    tokio::join!(write, read);

    let middle = async || reader.fetch(south(), &["middle"], &[]).await.map(|found| found.entries[0].count());
    eventually("a detached read", async || {
        middle().await.inspect(|&count| assert_eq!(count, ROUNDS)).is_ok()
    })
    .await;
}
