//! What an app expects of a register, on real devices with real clocks.

use std::time::Duration;

use seamline_core::register;
use seamline_device::{Device, Error};
use seamline_testkit::Cluster;

async fn watching(cluster: &Cluster, name: &str) -> Result<Device, Error> {
    let device = cluster.device(name, "north").await;
    device.watch(device.home(), "")?;
    device.held(device.home(), "").await?;
    Ok(device)
}

fn values(device: &Device, key: &str) -> Result<Vec<String>, Error> {
    let entry = device.read(|view| view.entry(device.home(), key))?;
    Ok(entry
        .iter()
        .flat_map(|entry| entry.values())
        .map(|value| String::from_utf8_lossy(value).into())
        .collect())
}

#[tokio::test]
async fn the_later_write_wins_whichever_arrives_first_unless_the_app_asks_for_the_greatest()
-> Result<(), Error> {
    let cluster = Cluster::start().await;
    let (ada, ben) = (watching(&cluster, "ada").await?, watching(&cluster, "ben").await?);
    let north = ada.home();
    ada.set_offline(true)?;
    // Long enough to spill out of their row on the server.
    let [open, done] = ["open", "done"].map(|state| state.repeat(1000));
    for (device, state) in [(&ada, &open), (&ben, &done)] {
        let writing = device.transact(|tx| {
            tx.put(north, "latest", state.clone())?;
            tx.put_greatest(north, "greatest", state.clone())
        });
        writing.await?;
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    cluster.sync(&[&ben]).await;
    assert_eq!((values(&ada, "latest")?.len(), values(&ben, "latest")?.len()), (1, 1));

    ada.set_offline(false)?;
    cluster.sync(&[&ada, &ben]).await;
    for device in [&ada, &ben] {
        assert_eq!(values(device, "latest")?, [&*done, &*open]);
        assert_eq!(values(device, "greatest")?, [&*open, &*done]);
    }
    Ok(())
}

#[tokio::test]
async fn a_value_that_outranks_every_clock_is_replaced_by_a_write_that_saw_it() -> Result<(), Error> {
    let cluster = Cluster::start().await;
    let (ada, ben) = (watching(&cluster, "ada").await?, cluster.device("ben", "north").await);
    let (north, unbeatable) = (ada.home(), vec![u8::MAX; 16]);
    assert!(unbeatable > register::timed(u64::MAX, b""));
    ben.transact(|tx| tx.put_greatest(north, "sign", unbeatable)).await?;
    cluster.sync(&[&ada, &ben]).await;
    ada.transact(|tx| tx.put(north, "sign", "open")).await?;
    cluster.sync(&[&ada, &ben]).await;
    // Nothing of it is left to beat a later write that sees neither.
    ben.transact(|tx| tx.put(north, "sign", "closed")).await?;
    cluster.sync(&[&ada, &ben]).await;
    assert_eq!(values(&ada, "sign")?, ["closed", "open"]);
    Ok(())
}

#[tokio::test]
async fn json_of_another_type_is_an_error_that_names_the_key() -> Result<(), Error> {
    let cluster = Cluster::start().await;
    let ada = watching(&cluster, "ada").await?;
    let north = ada.home();
    ada.transact(|tx| tx.put_json(north, "sizes", &[1, 2])).await?;
    assert_eq!(values(&ada, "sizes")?, ["[1,2]"]);
    assert_eq!(ada.read(|view| view.get_json::<String>(north, "absent"))?, None);
    let wrong = ada.read(|view| view.get_json::<String>(north, "sizes"));
    assert!(matches!(wrong, Err(Error::WrongJson(wrong)) if wrong.key == "sizes"));
    Ok(())
}

#[tokio::test]
async fn a_number_that_is_not_finite_is_an_error_and_not_a_null() -> Result<(), Error> {
    #[derive(serde::Serialize)]
    enum Reading {
        One(f32),
        Range(f64, Option<f64>),
        Named { parts: std::collections::BTreeMap<&'static str, Vec<(u8, f64)>> },
    }
    let cluster = Cluster::start().await;
    let ada = watching(&cluster, "ada").await?;
    let north = ada.home();
    let parts = [("left", vec![(1, 0.5), (2, f64::NEG_INFINITY)])].into();
    for reading in
        [Reading::One(f32::NAN), Reading::Range(0.0, Some(f64::INFINITY)), Reading::Named { parts }]
    {
        let put = ada.transact(|tx| tx.put_json(north, "reading", &reading)).await;
        assert!(matches!(put, Err(Error::InvalidArgument(why)) if why.contains("finite")));
    }
    assert!(values(&ada, "reading")?.is_empty());
    ada.transact(|tx| tx.put_json(north, "reading", &(Reading::Range(0.5, None), u128::MAX))).await?;
    assert_eq!(values(&ada, "reading")?, [format!(r#"[{{"Range":[0.5,null]}},{}]"#, u128::MAX)]);
    Ok(())
}
