//! A record under construction, whose lines have labels so that a test can doctor them.

use seamline_check::record::{Clock, DeviceNumber, Writer};
use seamline_check::{Rule, Verdict};
use serde_json::{Value, json};

/// The time from each line to the next.
pub const STEP_US: i64 = 1000;

struct Entry {
    label: String,
    /// The device and whether the line was sent to it, unless the line is a remark.
    traffic: Option<(u32, bool)>,
    line: Value,
}

#[derive(Default)]
pub struct Story {
    entries: Vec<Entry>,
    /// Where the next line goes, if not at the end.
    cursor: Option<usize>,
}

impl Story {
    pub fn remark(&mut self, label: &str, remark: Value) {
        self.push(label, None, remark);
    }

    pub fn event(&mut self, label: &str, device: u32, event: Value) {
        self.push(label, Some((device, false)), event);
    }

    /// Sends a request whose id is `label`. Its line is labelled "`label`?".
    pub fn send(&mut self, label: &str, device: u32, mut request: Value) {
        request["id"] = json!(label);
        self.push(&format!("{label}?"), Some((device, true)), request);
    }

    pub fn answer(&mut self, label: &str, device: u32, ok: Value) {
        self.event(label, device, json!({"id": label, "ok": ok}));
    }

    pub fn ask(&mut self, label: &str, device: u32, request: Value, ok: Value) {
        self.send(label, device, request);
        self.answer(label, device, ok);
    }

    /// Makes the next lines go before the one with `label`.
    pub fn before(&mut self, label: &str) -> &mut Self {
        self.cursor = Some(self.position(label));
        self
    }

    /// The part of a line that a JSON pointer names.
    pub fn at(&mut self, label: &str, pointer: &str) -> &mut Value {
        let index = self.position(label);
        self.entries[index].line.pointer_mut(pointer).unwrap_or_else(|| panic!("no {pointer} in {label}"))
    }

    /// Removes every line whose label starts with `prefix`.
    pub fn remove(&mut self, prefix: &str) {
        self.position_of(|label| label.starts_with(prefix));
        self.entries.retain(|entry| !entry.label.starts_with(prefix));
    }

    pub fn move_before(&mut self, label: &str, other: &str) {
        let entry = self.entries.remove(self.position(label));
        self.entries.insert(self.position(other), entry);
    }

    /// The time of the line with `label`.
    pub fn time_us(&self, label: &str) -> i64 {
        self.position(label) as i64 * STEP_US
    }

    pub fn judge(&self) -> Verdict {
        self.judge_with_clocks(|_| (0, Clock::default()))
    }

    /// Records each device on a host of its own. `clock` gives that host's true error, and what it claims.
    pub fn judge_with_clocks(&self, clock: impl Fn(u32) -> (i64, Clock)) -> Verdict {
        let folder = tempfile::tempdir().expect("a temporary folder");
        let mut writers = std::collections::BTreeMap::new();
        for (index, Entry { traffic, line, .. }) in self.entries.iter().enumerate() {
            let target = line.pointer("/fault/target/device").or(line.pointer("/healed/target/device"));
            let device = traffic
                .map(|(device, _)| device)
                .or(target.and_then(Value::as_u64).map(|device| device as u32));
            let device = DeviceNumber(device.unwrap_or(0));
            let (error_us, claimed) = clock(device.0);
            let path = folder.path().join(format!("host{}.jsonl.zst", device.0));
            let writer =
                writers.entry(device).or_insert_with(|| Writer::create(&path, claimed).expect("a new file"));
            let at_us = index as i64 * STEP_US + error_us;
            let written = match traffic {
                Some((_, true)) => writer.sent(at_us, device, line.to_string().as_bytes()),
                Some((_, false)) => writer.got(at_us, device, line.to_string().as_bytes()),
                None => writer.remark(at_us, &serde_json::from_value(line.clone()).expect("a remark")),
            };
            written.expect("room on the disk");
        }
        writers.into_values().for_each(|writer| writer.finish().expect("room on the disk"));
        seamline_check::check(folder.path()).expect("a well-formed record")
    }

    #[track_caller]
    pub fn assert_passes(&self) -> Verdict {
        let verdict = self.judge();
        assert!(verdict.passed(), "{verdict}");
        verdict
    }

    /// Asserts that exactly these rules are broken, and that each violation cites the record.
    #[track_caller]
    pub fn assert_breaks(&self, rules: &[Rule]) -> Verdict {
        let verdict = self.judge();
        let broken: Vec<_> =
            verdict.tallies.iter().filter(|tally| tally.violated > 0).map(|tally| tally.rule).collect();
        assert_eq!(broken, rules, "{verdict}");
        assert!(
            verdict.violations.iter().all(|violation| (1..=6).contains(&violation.evidence.len())),
            "{verdict}"
        );
        assert!(!verdict.passed());
        verdict
    }

    fn push(&mut self, label: &str, traffic: Option<(u32, bool)>, line: Value) {
        self.entries.insert(
            self.cursor.unwrap_or(self.entries.len()),
            Entry { label: label.to_owned(), traffic, line },
        );
        self.cursor = self.cursor.map(|cursor| cursor + 1);
    }

    fn position(&self, label: &str) -> usize {
        self.position_of(|other| other == label)
    }

    fn position_of(&self, fits: impl Fn(&str) -> bool) -> usize {
        self.entries.iter().position(|entry| fits(&entry.label)).expect("a line with that label")
    }
}
