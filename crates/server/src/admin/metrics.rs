//! A server's report in Prometheus's text format. It is made at each scrape, from figures that are kept anyway.

use std::sync::LazyLock;

use prometheus::core::Collector;
use prometheus::{GaugeVec, IntCounter, Opts, Registry, Result, TextEncoder};
use seamline_seam::{SeamCondition, SeamStatus};

use super::{AlarmCounts, Report};
use crate::shell::Meters;

#[allow(clippy::disallowed_methods, reason = "it names this process, and no state machine sees it")]
static PROCESS_NUMBER: LazyLock<u32> = LazyLock::new(rand::random);

pub(super) fn render(
    Report { serving, status, disk, traffic, longest_turn_cpu_us }: &Report,
    meters: &Meters,
    alarms: Option<AlarmCounts>,
) -> Result<String> {
    let metrics = Metrics(Registry::new_custom(Some("seamline".to_owned()), None)?);
    metrics.gauge("serving", "Whether it takes devices", *serving)?;
    metrics.gauge("repaired", "Whether it holds again all that it ever acknowledged", status.repaired)?;
    metrics.gauge("disk_in_trouble", "Whether its disk keeps it from running", disk.trouble.is_some())?;
    metrics.gauge("sessions", "Connected devices", status.sessions as f64)?;
    metrics.gauge("format", "The format that it uses", u32::from(status.formats.current))?;
    metrics.gauge("format_latest", "The latest that its release has", u32::from(status.formats.latest))?;
    let outdated = status.formats.outdated_sessions as f64;
    metrics.gauge(
        "outdated_sessions",
        "Connected devices whose release lacks the latest format",
        outdated,
    )?;
    metrics.gauge("backlog_groups", "Their groups that wait for credit", status.backlog_groups as f64)?;
    let pressure = f64::from(status.pressure_percent) / 100.0;
    metrics.gauge("pressure", "How late live work is. Over 1, bulk gives way", pressure)?;
    metrics.gauge(
        "slowed_devices",
        "Devices lately slowed for passing their budgets",
        status.slowed.len() as f64,
    )?;
    metrics.gauge(
        "longest_turn_cpu_seconds",
        "Its dearest recent turn",
        *longest_turn_cpu_us as f64 / 1e6,
    )?;
    metrics.gauge("lanes", "How many lanes its cut lists, live or dead", status.lanes as f64)?;
    metrics.gauge("log_bytes", "The size of its lane log", status.log_bytes as f64)?;
    metrics.gauge("log_overlong", "Whether its log stays beyond its limit", status.log_overlong)?;
    let set_aside = status.scopes.iter().filter(|it| it.set_aside_bytes.is_some()).count();
    metrics.gauge("scopes_set_aside", "Scopes whose old rows wait for a copy", set_aside as f64)?;
    metrics.gauge("placement_version", "The placement that it knows", status.placement as f64)?;
    if let Some(unix_s) = status.backed_up_unix_s {
        metrics.gauge(
            "last_backup_timestamp_seconds",
            "When the latest whole backup began",
            unix_s as f64,
        )?;
    }

    let scopes = status.scopes.iter().map(|it| (it.scope, it.bytes as f64));
    metrics.gauges(("scope_bytes", "scope"), "Live data of a scope, before compression", scopes)?;
    let missing = status.peers.iter().map(|it| (it.id, it.batches_missing as f64));
    metrics.gauges(("batches_missing", "peer"), "Batches that a peer has and it lacks", missing)?;
    let seconds =
        |silent_ms: Option<u64>| silent_ms.map_or(f64::INFINITY, |silent_ms| silent_ms as f64 / 1e3);
    let silences = status.peers.iter().map(|it| (it.id, seconds(it.silent_ms)));
    metrics.gauges(("peer_silent_seconds", "peer"), "Time since a peer last gossiped", silences)?;
    let leads = |seam: &SeamStatus| (seam.scope, f64::from(seam.condition == SeamCondition::Leading));
    metrics.gauges(("seam_leading", "scope"), "Whether it leads a seam", status.seams.iter().map(leads))?;
    let stalls = status.seams.iter().map(|it| (it.scope, it.stalled_ms as f64 / 1e3));
    metrics.gauges(
        ("seam_stalled_seconds", "scope"),
        "Time that it has led and committed nothing",
        stalls,
    )?;

    // They begin again with the process, and after each disk error.
    let epoch = f64::from(*PROCESS_NUMBER) + disk.failures as f64;
    metrics.gauge("counters_epoch", "A number that changes whenever its counters begin again", epoch)?;
    metrics.counter("disk_failures", "Disk errors since the process began", disk.failures)?;
    metrics.counter("peer_sent_bytes", "Bytes sent to other servers", traffic.total_bytes)?;
    // By way of JSON, so that a counter has the same name here as in the report, and none is left out.
    let counters = serde_json::to_value(&status.counters).unwrap_or_default();
    for (name, count) in counters.as_object().into_iter().flatten() {
        metrics.counter(name, &format!("counters.{name} of /status"), count.as_u64().unwrap_or(0))?;
    }
    alarms.map_or(Ok(()), |alarms| metrics.alarms(&alarms))?;
    meters.register(&metrics.0)?;
    TextEncoder::new().encode_to_string(&metrics.0.gather())
}

struct Metrics(Registry);

impl Metrics {
    fn alarms(&self, AlarmCounts { ids_by_kind, as_of }: &AlarmCounts) -> Result<()> {
        let raised = GaugeVec::new(Opts::new("alarm_raised", "1 for each of those alarms"), &["kind", "id"])?;
        for (kind, ids) in ids_by_kind {
            ids.iter().for_each(|id| raised.with_label_values(&[kind, id]).set(1.0));
        }
        self.add(raised)?;
        let counts = ids_by_kind.iter().map(|(kind, ids)| (kind, ids.len() as f64));
        self.gauges(
            ("alarms", "kind"),
            "The cluster's alarms, as `seamline status alarms` lists them",
            counts,
        )?;
        self.gauge(
            "audit_age_seconds",
            "Time since the last whole search for alarms began",
            as_of.elapsed().as_secs_f64(),
        )
    }

    fn gauge(&self, name: &str, help: &str, value: impl Into<f64>) -> Result<()> {
        let gauge = prometheus::Gauge::new(name, help)?;
        gauge.set(value.into());
        self.add(gauge)
    }

    fn gauges(
        &self,
        (name, label): (&str, &str),
        help: &str,
        values: impl Iterator<Item = (impl ToString, f64)>,
    ) -> Result<()> {
        let gauges = GaugeVec::new(Opts::new(name, help), &[label])?;
        values.for_each(|(about, value)| gauges.with_label_values(&[about.to_string()]).set(value));
        self.add(gauges)
    }

    fn counter(&self, name: &str, help: &str, count: u64) -> Result<()> {
        let counter = IntCounter::new(format!("{name}_total"), help)?;
        counter.inc_by(count);
        self.add(counter)
    }

    fn add(&self, metric: impl Collector + 'static) -> Result<()> {
        self.0.register(Box::new(metric))
    }
}
