//! Many devices write one key without seeing each other's values.

use seamline_core::limits::{ROW_BYTES_SHOWN_MAX, VALUE_BYTES_MAX};
use seamline_device::{Device, Error};
use seamline_testkit::Cluster;

/// Each phone saves a photo and its caption in one group. Returns a desk that has synced since.
async fn report_photos(cluster: &Cluster, phones: u8) -> Device {
    let desk = cluster.device("desk", "north").await;
    let north = desk.home();
    for number in 0..phones {
        let phone = cluster.device(&format!("phone-{number}"), "north").await;
        let report = phone.transact(|tx| {
            tx.put(north, "lost/photo", vec![number; 128 << 10])?;
            tx.put(north, "lost/caption", vec![number])?;
            Ok::<_, Error>(())
        });
        report.await.expect("a commit");
        phone.sync().await.expect("a sync");
    }
    cluster.sync(&[&desk]).await;
    desk
}

#[tokio::test]
async fn every_group_is_whole_however_many_large_values_a_row_has() {
    let cluster = Cluster::start().await;
    let desk = report_photos(&cluster, 9).await;
    let rows = desk.fetch_for_update(desk.home(), "lost/").await.expect("the rows").entries();
    let [captions, photos] = [0, 1].map(|index| rows[index].row.versions.len());
    assert_eq!(captions, photos, "a caption is shown without its photo");
}

#[tokio::test]
async fn values_that_do_not_fit_are_counted_and_one_removal_takes_them_too() {
    let (cluster, fitting) = (Cluster::start().await, ROW_BYTES_SHOWN_MAX / VALUE_BYTES_MAX);
    let desk = report_photos(&cluster, fitting as u8 + 3).await;
    let fetch = async || desk.fetch_for_update(desk.home(), "lost/").await.expect("the rows").entries();
    let rows = fetch().await;
    let counts = Vec::from_iter(rows.iter().map(|row| (row.values().count(), row.hidden())));
    assert_eq!(counts, [(fitting + 3, 0), (fitting, 3)]);

    desk.transact(|tx| rows.iter().try_for_each(|row| tx.remove_seen(row))).await.expect("a commit");
    desk.sync().await.expect("a sync");
    assert_eq!(fetch().await.len(), 0, "a removed row is back");
}

/// A known bug, limits-14.
#[tokio::test]
#[should_panic(expected = "some photos cannot be read")]
async fn every_concurrent_value_can_be_read() {
    let cluster = Cluster::start().await;
    let desk = report_photos(&cluster, (ROW_BYTES_SHOWN_MAX / VALUE_BYTES_MAX) as u8 + 1).await;
    let rows = desk.fetch_for_update(desk.home(), "lost/photo").await.expect("the row").entries();
    assert_eq!(rows[0].hidden(), 0, "some photos cannot be read");
}
