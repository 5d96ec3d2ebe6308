//! Known bug cuts-4: a row shows no more concurrent values once they make 1 MiB, and does not say that it has others.

use seamline_device::Error;
use seamline_testkit::Cluster;

#[tokio::test]
#[should_panic(expected = "a caption is shown without its photo")]
async fn every_group_is_whole_however_many_large_values_a_row_has() {
    let cluster = Cluster::start().await;
    let desk = cluster.device("desk", "north").await;
    let north = desk.home();
    for number in 0..9 {
        let phone = cluster.device(&format!("phone-{number}"), "north").await;
        let report = phone.transact(|tx| {
            tx.put(north, "lost/photo", vec![number; 128 << 10])?;
            tx.put(north, "lost/caption", vec![number])?;
            Ok::<_, Error>(())
        });
        report.await.expect("a commit");
        phone.sync().await.expect("a sync");
    }
    desk.sync().await.expect("a sync");
    let rows = desk.fetch_for_update(north, "lost/").await.expect("the rows").entries();
    let [captions, photos] = [0, 1].map(|index| rows[index].row.versions.len());
    assert_eq!(captions, photos, "a caption is shown without its photo");
}
