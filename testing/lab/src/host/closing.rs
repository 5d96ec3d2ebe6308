//! After traffic has stopped: lets the fleet come to rest, and takes the final reads that `testing/check/README.md`
//! asks for.
//!
//! Nothing here judges. A read that its device could not get from a server is repeated a few times, and the record has
//! every attempt. An `ok` is never asked for again, so no wrong answer can be replaced by a better one. A read that fails
//! in any other way, or every time, is reported and left out, and the checker then finds the gap.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;
use seamline_core::rights::{NOTICE_PREFIX, RETURN_PREFIX};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Host;
use crate::device::{DeviceHandle, is_unavailable};
use crate::world::{COUNTER_PREFIX, Device, Job, Node, ROOT, TODAY, World};

/// The final reads are taken this long after traffic stops at the latest, whether the fleet is at rest or not.
const SETTLING_S_MAX: f64 = 60.0;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A read is final only if it is dated after every host's `quiet`, and the hosts' clocks are a little apart.
const CLOCKS_APART_MAX: Duration = Duration::from_millis(250);
/// A final read takes as long as there is to read. It has failed once its device goes this long with so little from its
/// server, which is far more than heartbeats come to, or when it is plain that it will never end.
const READ_PATIENCE: Duration = Duration::from_secs(120);
const READ_PROGRESS_BYTES_MIN: u64 = 1 << 20;
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(1800);
/// The pause before each repeat of a read. Together they give a device time for several attempts to connect.
const REPEAT_PAUSES_S: [u64; 5] = [1, 2, 4, 8, 16];
const SLOW_READ: Duration = Duration::from_secs(10);
const READS_AT_ONCE: usize = 32;
/// Where each office says that its server has all that its devices saved.
const MARKER_PREFIX: &str = "lab/settled/";
/// A scope has this row if its hosts have ever differed.
const MENDED_KEY: &str = "$mended";
const BOOKS: [&str; 4] = ["order", "stock", "ledger", "gate"];

type Read<'a> = (&'a DeviceHandle, Value);

/// An office's place among those of its site whose servers are there. They share the site's reads.
struct Turn {
    place: usize,
    offices: usize,
}

impl Host {
    pub(super) async fn close(&self) -> Result<()> {
        let world = &self.venue.world;
        let away = self.away.borrow().clone();
        let is_present = |handle: &&DeviceHandle| match world.fleet[handle.index].job {
            Job::Office { server } => !away.contains(&Node::Server(server)),
            _ => !away.contains(&Node::Device(handle.index)),
        };
        let handhelds: Vec<_> = self.devices_where(Device::is_handheld).filter(is_present).collect();
        let offices: Vec<_> = self.devices_where(|device| !device.is_trading()).filter(is_present).collect();
        let traders: Vec<_> = self.devices_where(Device::is_trading).filter(is_present).collect();
        let markers = world.fleet.sites.iter().flat_map(|site| &site.hosts);
        let markers = markers.filter(|&&server| !away.contains(&Node::Server(server))).count();

        let come_to_rest = async |round: u8, deadline| {
            let (stage, everyone) =
                (|name| (format!("{name}-{round}"), deadline), [&traders[..], &offices].concat());
            let prefix = format!("{MARKER_PREFIX}{round}/");
            // Once every marker shows on a server, so does all that came before any of them: everything.
            self.settle(stage("drained"), &traders, drain).await?;
            self.settle(stage("marked"), &offices, async |office| mark(world, office, &prefix).await).await?;
            self.settle(stage("spread"), &offices, async |office| {
                count_markers(office, &prefix, markers).await
            })
            .await?;
            self.settle(stage("synced"), &everyone, sync).await?;
            self.settle(stage("booked"), &offices, async |office| count_returns(world, office).await).await
        };

        self.venue.say("traffic has stopped: waiting for the fleet to come to rest");
        come_to_rest(0, self.venue.clock.instant(self.plan.workload.duration_s + SETTLING_S_MAX)).await?;
        self.venue.recorder.quiet();
        self.board.meet("quiet").await?;
        sleep(CLOCKS_APART_MAX).await;

        self.venue.say("taking the final reads");
        let readers: Vec<_> =
            offices.iter().copied().filter(|office| self.turn_of(office, &away).place == 0).collect();
        self.take(handhelds.iter().flat_map(|&device| own_reads(world, device))).await;
        self.take(offices.iter().flat_map(|&office| digests().map(move |request| (office, request)))).await;
        self.take(offices.iter().flat_map(|&office| {
            let Turn { place, offices } = self.turn_of(office, &away);
            books(world, office).skip(place).step_by(offices)
        }))
        .await;
        if world.workload.traffic.mix.count > 0.0 {
            let counters =
                json!({"op": "fetch", "prefixes": [COUNTER_PREFIX], "timeout_ms": READ_TIMEOUT.as_millis()});
            self.take(offices.iter().map(|&office| (office, counters.clone()))).await;
        }
        if world.workload.traffic.cash_up {
            let tills = handhelds.iter().filter(|device| world.fleet[device.index].is_till());
            self.take(tills.map(|&till| (till, json!({"op": "takings", "day": TODAY})))).await;
            let site = |office: &DeviceHandle| &world.fleet[world.fleet[office.index].site].name;
            self.take(
                offices
                    .iter()
                    .map(|&office| (office, json!({"op": "takings", "day": TODAY, "site": site(office)}))),
            )
            .await;
        }
        let tills: Vec<_> =
            handhelds.into_iter().filter(|device| world.fleet[device.index].is_till()).collect();
        let rest =
            async |round| come_to_rest(round, Instant::now() + Duration::from_secs_f64(SETTLING_S_MAX)).await;
        self.take_stock(&readers, &tills, rest).await?;
        join_all(readers.iter().map(|office| self.look_for_mending(office))).await;
        Ok(())
    }

    /// Hosts that differ put that right at the next lull, which would hide it from the final reads.
    async fn look_for_mending(&self, office: &DeviceHandle) {
        for scope in scopes_of(&self.venue.world, office) {
            let request = json!({"op": "fetch", "scope": scope, "keys": [MENDED_KEY], "digest": true});
            match self.insist(async || office.call_unrecorded(request.clone()).await).await {
                Ok(found) if found["count"] == 0 => {}
                Ok(_) => self.venue.recorder.mended(scope),
                Err(error) => self
                    .venue
                    .recorder
                    .restless(format!("could not ask whether {scope} was mended: {error:#}")),
            }
        }
    }

    /// The office's own server must be there.
    fn turn_of(&self, office: &DeviceHandle, away: &BTreeSet<Node>) -> Turn {
        let fleet = &self.venue.world.fleet;
        let hosts = &fleet[fleet[office.index].site].hosts;
        let present = || hosts.iter().filter(|&&server| !away.contains(&Node::Server(server)));
        let before = present().take_while(|&&server| fleet[office.index].job != Job::Office { server });
        Turn { place: before.count(), offices: present().count() }
    }

    /// Has each device try a step until it succeeds or time is up, and then waits for the other hosts.
    async fn settle(
        &self,
        (name, deadline): (String, Instant),
        devices: &[&DeviceHandle],
        step: impl AsyncFn(&DeviceHandle) -> Result<()>,
    ) -> Result<()> {
        let persist = async |device| {
            while step(device).await.is_err() {
                sleep(RETRY_DELAY).await;
            }
        };
        let outcomes = join_all(devices.iter().map(|&device| timeout_at(deadline, persist(device)))).await;
        let late = devices.iter().zip(outcomes).filter(|(_, outcome)| outcome.is_err());
        let late: Vec<_> = late.map(|(device, _)| Node::Device(device.index)).collect();
        if !late.is_empty() {
            let what = format!("not {name} in time: {}", self.venue.world.describe(&late));
            self.venue.say(&what);
            self.venue.recorder.restless(what);
        }
        self.board.meet(&name).await
    }

    /// Repeats a read that was `unavailable`, and counts each repeat for the report.
    async fn insist<T>(&self, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
        for pause_s in REPEAT_PAUSES_S {
            match attempt().await {
                Err(error) if is_unavailable(&error) => {
                    self.venue.say(format_args!("asking again in {pause_s} s: {error:#}"));
                    self.repeated_reads.fetch_add(1, Ordering::Relaxed);
                    sleep(Duration::from_secs(pause_s)).await;
                }
                outcome => return outcome,
            }
        }
        attempt().await
    }

    pub(super) async fn take<'a>(&self, reads: impl Iterator<Item = Read<'a>>) {
        self.take_and_keep(reads, |_, _| Ok(())).await;
    }

    /// Returns what `keep` makes of each answer.
    pub(super) async fn take_and_keep<'a, T>(
        &self,
        reads: impl Iterator<Item = Read<'a>>,
        keep: impl Fn(&DeviceHandle, &RawValue) -> Result<T>,
    ) -> Vec<T> {
        let reads = stream::iter(reads).map(async |(device, request)| {
            let delivered_bytes = || self.venue.proxy.bytes_delivered_to(Node::Device(device.index));
            let (began, op) = (Instant::now(), request["op"].clone());
            let attempt = async || {
                while_progressing(device.call(request.clone(), true), READ_PATIENCE, delivered_bytes).await
            };
            let outcome = self.insist(attempt).await;
            if began.elapsed() > SLOW_READ {
                let name = &self.venue.world.fleet[device.index].name;
                self.venue.say(format_args!("{op} took {:.0?} at {name}", began.elapsed()));
            }
            keep(device, &outcome?)
        });
        let outcomes: Vec<Result<T>> = reads.buffer_unordered(READS_AT_ONCE).collect().await;
        let (kept, failures): (Vec<_>, Vec<_>) = outcomes.into_iter().partition_result();
        if let Some(first) = failures.first() {
            let what = format!("{} final reads failed, such as: {first:#}", failures.len());
            self.venue.say(&what);
            self.venue.recorder.restless(what);
        }
        kept
    }
}

/// Waits for a read for as long as data keeps arriving.
async fn while_progressing<T>(
    read: impl Future<Output = Result<T>>,
    patience: Duration,
    delivered_bytes: impl Fn() -> u64,
) -> Result<T> {
    let mut read = pin!(timeout(READ_TIMEOUT, read));
    loop {
        let bytes_before = delivered_bytes();
        if let Ok(outcome) = timeout(patience, &mut read).await {
            return outcome?;
        }
        let bytes = delivered_bytes() - bytes_before;
        ensure!(bytes >= READ_PROGRESS_BYTES_MIN, "it stalled, with {bytes} bytes in {patience:?}");
    }
}

/// Succeeds once a device has answered everything, settled its pending sales, and had it all received.
async fn drain(device: &DeviceHandle) -> Result<()> {
    device.idle().await?;
    let status = device.call_unrecorded(json!({"op": "status"})).await?;
    ensure!(status["pending"] == 0, "it has pending sales");
    sync(device).await
}

async fn sync(device: &DeviceHandle) -> Result<()> {
    device.ask(json!({"op": "sync"})).await
}

async fn mark(world: &World, office: &DeviceHandle, prefix: &str) -> Result<()> {
    sync(office).await?;
    let key = format!("{prefix}{}", world.fleet[office.index].name);
    office
        .call_unrecorded(json!({"op": "commit", "edits": [{"scope": ROOT, "set": key, "value": ""}]}))
        .await
        .map(drop)
}

async fn count_markers(office: &DeviceHandle, prefix: &str, expected: usize) -> Result<()> {
    let found = office
        .call_unrecorded(json!({"op": "fetch", "scope": ROOT, "prefixes": [prefix], "digest": true}))
        .await?;
    ensure!(found["count"] == expected, "its server has not heard from all the others");
    Ok(())
}

/// Until a seam has acted on a return, its units are neither free nor held, and would be taken for leaked.
async fn count_returns(world: &World, office: &DeviceHandle) -> Result<()> {
    // A refund of the root's stock may pass through the site's seam, and back.
    for scope in [ROOT, &world.fleet[world.fleet[office.index].site].name, ROOT] {
        let prefixes = [RETURN_PREFIX, NOTICE_PREFIX];
        let request = json!({"op": "fetch", "scope": scope, "prefixes": prefixes, "digest": true});
        ensure!(office.call_unrecorded(request).await?["count"] == 0, "a seam has returns to act on");
    }
    Ok(())
}

/// What a till or a gate shows of what it watches.
fn own_reads<'a>(world: &World, handle: &'a DeviceHandle) -> Vec<Read<'a>> {
    let device = &world.fleet[handle.index];
    let prefix = match device.job {
        Job::Till { stall } => format!("order/{TODAY}/{}/", World::stall_name(stall)),
        _ => format!("gate/{TODAY}/"),
    };
    let mut requests = vec![json!({"op": "read", "prefixes": [{"prefix": prefix}], "digest": true})];
    if device.is_watch_recorded {
        requests.push(json!({"op": "sync"}));
    }
    requests.into_iter().map(|request| (handle, request)).collect()
}

/// What one server has of a site's four books, in short.
fn digests() -> impl Iterator<Item = Value> {
    let digest = |book| json!({"op": "fetch", "prefixes": [format!("{book}/{TODAY}/")], "digest": true, "timeout_ms": READ_TIMEOUT.as_millis()});
    BOOKS.into_iter().map(digest)
}

/// A site's sales in full, a stall at a time, and its gate list.
fn books<'a>(world: &World, office: &'a DeviceHandle) -> impl Iterator<Item = Read<'a>> {
    let timeout_ms = READ_TIMEOUT.as_millis();
    let stalls = (0..world.fleet[world.fleet[office.index].site].stalls).map(World::stall_name);
    let audits = stalls.map(move |stall| json!({"op": "audit", "day": TODAY, "stall": stall, "detached": true, "timeout_ms": timeout_ms}));
    let gate_list = json!({"op": "gate_list", "day": TODAY, "detached": true, "timeout_ms": timeout_ms});
    [gate_list].into_iter().chain(audits).map(move |request| (office, request))
}

/// The scopes that an office answers for: its site, and for the last site's, which is the smallest, the root too.
pub(super) fn scopes_of<'a>(
    world: &'a World,
    office: &DeviceHandle,
) -> impl Iterator<Item = &'a str> + use<'a> {
    let site = world.fleet[office.index].site;
    [world.fleet[site].name.as_str()]
        .into_iter()
        .chain((world.fleet.site_indices().last() == Some(site)).then_some(ROOT))
}

#[cfg(test)]
mod tests {
    use tokio::sync::watch;

    use super::*;

    #[tokio::test]
    async fn a_long_read_is_waited_for_only_while_data_arrives() {
        for (bytes_per_look, is_taken) in [(READ_PROGRESS_BYTES_MIN, true), (1000, false)] {
            let (looks, mut counted) = watch::channel(0);
            let read = async { Ok(counted.wait_for(|&looks| looks > 10).await.map(drop)?) };
            let delivered_bytes = || {
                looks.send_modify(|looks| *looks += 1);
                *looks.borrow() * bytes_per_look
            };
            assert_eq!(while_progressing(read, Duration::ZERO, delivered_bytes).await.is_ok(), is_taken);
        }
    }
}
