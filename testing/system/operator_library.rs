//! The operator's actions, called as a library.

use std::fmt;
use std::sync::Mutex;

use seamline_operator::cluster::{self, Change, DeviceChange, Json, RefuseTickets};
use seamline_operator::{Reporter, erase};
use serde_json::{Value, json};

use crate::harness::*;

#[derive(Default)]
struct Transcript(Mutex<Vec<String>>);

impl Reporter for Transcript {
    fn say(&self, text: fmt::Arguments<'_>) {
        self.0.lock().unwrap().push(text.to_string());
    }

    fn warn(&self, _: fmt::Arguments<'_>) {}
}

async fn ask(cluster: &Cluster, change: DeviceChange) -> Vec<String> {
    let (transcript, change) = (Transcript::default(), Change::Devices(change));
    let options = cluster::Options { cluster: cluster.path(""), no_wait: false, proxy: None, change };
    in_time("the action to end", cluster::run(options, &transcript)).await.unwrap();
    transcript.0.into_inner().unwrap()
}

#[tokio::test]
async fn a_program_revokes_a_device_and_is_told_what_the_command_prints() {
    let cluster = Cluster::start(3).await;
    let _till = cluster.device("till", north()).await;
    let said = ask(&cluster, DeviceChange::Revoke("north/till".into(), RefuseTickets(false))).await;
    assert_eq!(said.last().unwrap(), "Done.");

    let listed = ask(&cluster, DeviceChange::List(Json(true))).await;
    let devices: Value = listed.iter().map(|line| serde_json::from_str::<Value>(line).unwrap()).collect();
    assert_has(&devices, json!([{ "name": "till", "standing": "revoked" }]));
    assert_eq!(Vec::from_iter(cluster.order("devices --json").await.lines()), listed);
}

#[tokio::test]
async fn an_erasure_that_names_nobody_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let blank = vec![("email".to_owned(), " ".to_owned())];
    for (matching, refusal) in [(Vec::new(), "name a sale or a person"), (blank, "give each field a value")] {
        let (sales, archives, deleted_archives, dry_run, proxy) = Default::default();
        let cluster = directory.path().to_owned();
        let options = erase::Options { sales, matching, archives, deleted_archives, dry_run, cluster, proxy };
        assert_eq!(erase::run(options, &Transcript::default()).await.unwrap_err().to_string(), refusal);
    }
}
