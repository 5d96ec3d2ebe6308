//! The lab's commands, on real servers and devices. The `seamline` binary must have been built beside it.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/every-fault.toml");

fn lab(directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_seamline-lab"));
    command.current_dir(directory).args(arguments);
    command
}

/// Whether any process has a directory among its arguments.
fn is_in_use(directory: &Path) -> bool {
    let directory = directory.to_string_lossy();
    let processes = procfs::process::all_processes().into_iter().flatten().flatten();
    processes.flat_map(|process| process.cmdline()).flatten().any(|argument| argument.contains(&*directory))
}

#[test]
fn two_hosts_run_every_fault_and_their_merged_record_keeps_the_promises() {
    let directory = tempfile::tempdir().unwrap();
    let lab = |arguments: &[&str]| lab(directory.path(), arguments);
    let hosts = format!("127.0.{0}.2,127.0.{0}.3", rand::random_range(1..255));
    assert!(lab(&["prepare", WORKLOAD, "--hosts", &hosts, "--into", "plan"]).status().unwrap().success());
    let running =
        ["0", "1"].map(|index| lab(&["host", "plan", "--index", index, "--record", index]).spawn().unwrap());
    assert_eq!(running.map(|mut host| host.wait().unwrap().success()), [true, true]);

    assert!(!lab(&["merge", "0", "--report", "half.json"]).output().unwrap().status.success());
    assert!(lab(&["merge", "0", "1", "--report", "out.json"]).status().unwrap().success());
    assert!(lab(&["check", "out.record"]).output().unwrap().status.success());
    let report: Value =
        serde_json::from_slice(&std::fs::read(directory.path().join("out.json")).unwrap()).unwrap();
    assert_eq!((&report["violations"], &report["converged"]), (&0.into(), &true.into()));
    for key in [
        "fault_window_p99_ms",
        "flash_sold",
        "backlog_visible_s",
        "metadata_bytes_per_group",
        "device_pss_mb",
        "server_starved_share",
        "proxy_late_p99_ms",
        "tap_to_gate_held_p50_ms",
    ] {
        assert!(report[key].is_number(), "{key} was not measured");
    }
    assert!(std::fs::read_to_string(directory.path().join("out.html")).unwrap().contains("wipe server-"));

    let times = String::from_utf8(lab(&["times", "out.record"]).output().unwrap().stdout).unwrap();
    for row in
        ["tap to gate |", "with servers: idle |", "computes, %: merge |", "wait, ms: upload_to_receipt |"]
    {
        let cells = times.split_once(row).expect(&times).1;
        assert!(cells.starts_with(' ') && cells[1..].starts_with(|it: char| it.is_ascii_digit()), "{times}");
    }
}

#[test]
fn servers_run_on_a_host_and_a_core_of_their_own_and_the_figures_come_before_the_verdict() {
    let directory = tempfile::tempdir().unwrap();
    let lab = |arguments: &[&str]| lab(directory.path(), arguments);
    let workload = std::fs::read_to_string(WORKLOAD).unwrap().replace("duration_s = 16", "duration_s = 4");
    std::fs::write(directory.path().join("calm.toml"), workload.split("[backlog]").next().unwrap()).unwrap();
    let network = rand::random_range(1..255);
    let [devices, servers] = [2, 3].map(|host| format!("127.1.{network}.{host}"));
    let prepare = ["prepare", "calm.toml", "--hosts", &devices, "--server-hosts", &servers, "--into", "plan"];
    assert!(lab(&prepare).status().unwrap().success());

    let allowed = rustix::thread::sched_getaffinity(None).unwrap();
    let core = (0..).find(|&core| allowed.is_set(core)).unwrap().to_string();
    let hosts = [
        lab(&["host", "plan", "--index", "0", "--record", "0"]),
        lab(&["host", "plan", "--index", "1", "--record", "1", "--server-cores", &core]),
    ];
    let running = hosts.map(|mut host| host.spawn().unwrap());
    assert_eq!(running.map(|mut host| host.wait().unwrap().success()), [true, true]);
    let has_server_log = |host: &str| directory.path().join(host).join("logs/server-1.log").exists();
    assert_eq!(["0", "1"].map(has_server_log), [false, true]);

    let output = lab(&["merge", "0", "1", "--report", "out.json"]).output().unwrap();
    let output = String::from_utf8(output.stdout).unwrap();
    assert!(output.find("server_starved_share").unwrap() < output.find("PASSED").expect(&output));
}

#[test]
fn gateways_and_an_outage_are_measured_across_hosts() {
    let directory = tempfile::tempdir().unwrap();
    let lab = |arguments: &[&str]| lab(directory.path(), arguments);
    let world = include_str!("gateways.toml").replace("servers = 3", "servers = 6");
    let outage = "[[fault]]\nat_s = 12\nfor_s = 8\nkind = \"kill\"\ntarget = \"region\"\n";
    let workload = world.replace("duration_s = 10", "duration_s = 24") + outage;
    std::fs::write(directory.path().join("web.toml"), workload).unwrap();
    let network = rand::random_range(1..255);
    let [devices, servers] =
        [2, 4].map(|host| format!("127.2.{network}.{host},127.2.{network}.{}", host + 1));
    let prepare = ["prepare", "web.toml", "--hosts", &devices, "--server-hosts", &servers, "--into", "plan"];
    assert!(lab(&prepare).status().unwrap().success());
    let parts = ["0", "1", "2", "3"];
    let running =
        parts.map(|index| lab(&["host", "plan", "--index", index, "--record", index]).spawn().unwrap());
    assert_eq!(running.map(|mut host| host.wait().unwrap().success()), [true; 4]);

    assert!(lab(&["merge", "--report", "out.json"]).args(parts).status().unwrap().success());
    let report: Value =
        serde_json::from_slice(&std::fs::read(directory.path().join("out.json")).unwrap()).unwrap();
    assert_eq!(report["flash_sold"], 1.0);
    for key in [
        "flash_1_confirmed_p99_ms",
        "outage_receipt_p99_ms",
        "other_regions_p99_ms",
        "outage_visible_s",
        "hosted_fault_window_p99_ms",
    ] {
        assert!(report[key].as_f64().is_some_and(|it| it < f64::MAX), "{key} is {}", report[key]);
    }
}

#[test]
fn an_interrupted_run_leaves_no_process_and_no_disk() {
    let (directory, scratch) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let arguments = ["run", WORKLOAD, "--report", "out.json", "--scratch", scratch.path().to_str().unwrap()];
    let mut run = lab(directory.path(), &arguments).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(run.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("set up in")));
    kill_process(Pid::from_child(&run), Signal::INT).unwrap();
    assert_eq!(run.wait().unwrap().code(), Some(2));
    assert!(!is_in_use(scratch.path()));
    assert_eq!(scratch.path().read_dir().unwrap().count(), 0);
}

#[test]
fn an_invalid_workload_is_refused_before_anything_starts() {
    let directory = tempfile::tempdir().unwrap();
    let text = std::fs::read_to_string(WORKLOAD).unwrap().replace("seed", "sead");
    std::fs::write(directory.path().join("bad.toml"), text).unwrap();
    let output = lab(directory.path(), &["run", "bad.toml", "--report", "out.json"]).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("sead"));
}
