//! `seamline-lab saturate`, on real servers and a real PostgreSQL. It fails by itself if a sale goes missing.
//! How fast anything was is not judged.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Output, Stdio};

use seamline_lab::machine::Nursery;
use serde_json::Value;

const LAB: &str = env!("CARGO_BIN_EXE_seamline-lab");

fn saturate(directory: &Path, report: &str, arguments: &str) -> Command {
    let mut command = Command::new(LAB);
    command.current_dir(directory).args("saturate --clients 4 --items 40 --step-s 1 --report".split(' '));
    command.arg(report).args(arguments.split(' ')).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// The report of a run that must have succeeded.
fn report(output: &Output, path: &Path) -> Value {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(
        String::from_utf8_lossy(&output.stdout)
            .lines()
            .last()
            .is_some_and(|line| line.starts_with("sustained="))
    );
    serde_json::from_slice(&fs::read(path).expect("it wrote a report")).expect("the report is JSON")
}

fn has_sold(step: &Value) -> bool {
    step["sales"].as_u64() > Some(0)
}

#[test]
fn both_stores_keep_every_sale_and_have_their_cpu_measured() {
    let directory = tempfile::tempdir().unwrap();
    let mut command =
        saturate(directory.path(), "out.json", "--sites 2 --preload-sales 50 --against postgres");
    let report = report(&command.output().unwrap(), &directory.path().join("out.json"));
    for step in [&report["seamline"]["steps"][0], &report["postgres"]["cheapest"]] {
        assert!(has_sold(step) && step["server_cpu_us_per_sale"].is_f64(), "{step}");
    }
}

#[test]
fn two_shares_load_a_running_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let nursery = Nursery::new().unwrap();
    let mut command = Command::new(Path::new(LAB).with_file_name("seamline"));
    command.args(["up", "--sites", "leeds,york", "--dir"]).arg(directory.path()).stdout(Stdio::piped());
    let mut up = nursery.spawn(&mut command).unwrap();
    let mut announcements = BufReader::new(up.stdout.take().unwrap()).lines();
    assert_eq!(announcements.next().unwrap().unwrap(), "Seamline is up.");
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", up.id())).unwrap();
    let servers: Vec<_> = children.split_whitespace().collect();

    let shares = [0, 1].map(|share| {
        // Each host has its own copy of the cluster's directory.
        let copy = directory.path().join(format!("host{share}"));
        fs::create_dir(&copy).unwrap();
        for file in ["cluster.toml", "authority.pem"] {
            fs::copy(directory.path().join(file), copy.join(file)).unwrap();
        }
        let arguments = format!("--cluster . --share {share}/2 --rate 200 --server-pids {}", servers[share]);
        (saturate(&copy, "out.json", &arguments).spawn().unwrap(), copy.join("out.json"))
    });
    for (share, path) in shares {
        let step = &report(&share.wait_with_output().unwrap(), &path)["seamline"]["steps"][0];
        assert!(has_sold(step) && step["offered_per_s"] == 100.0 && step["clients"] == 2, "{step}");
    }
    nursery.kill_all();
    up.wait().unwrap();
}
