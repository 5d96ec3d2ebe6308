//! Hints on a site with no uplink: at full size, through relays, and with a thief on the Wi-Fi.

use seamline_core::nearby::{Directory, Interest};
use seamline_core::{Bytes, DeviceId, Revocation, Role};
use seamline_nearby::wire::{Message, Need, Path, Route, Stance};
use seamline_nearby::{HELD_BYTES_MAX, Hint};

use super::ms;
use crate::nearby::{CHANNEL, Job, PlainPapers, Site};
use crate::violation::{Rule, Verdict};

/// A site whose devices have found each other. The first device is the one that thieves tamper with.
fn settled(jobs: &[(Job, usize)], prepare: impl FnOnce(&mut Site)) -> Verdict<Site> {
    let mut site = Site::new(1, jobs)?;
    prepare(&mut site);
    site.stop(0, false);
    site.start(0)?;
    site.introduce_by_server()?;
    site.run_for(ms(10_000)).map(|()| site)
}

/// Claims to be the root of all listeners, and passes nothing on.
fn pose_as_listener(messages: &mut Vec<Message>) {
    messages.retain(|message| !matches!(message, Message::Piece(_)));
    for message in messages {
        if let Message::Stance(stance) = message {
            let path = Some(Path { root: DeviceId(0), relays: 0, hops: 0 });
            let route = Route { depth: Some(0), path, is_child: false, is_carrier: true, recruits: true };
            *stance = Stance {
                interest: Interest::Listener,
                need: Need::Short,
                routes: vec![(CHANNEL.into(), route)],
            };
        }
    }
}

/// Has the first device believe that its role may do anything.
fn lift_own_limits(site: &mut Site) {
    let thief = &mut site.handhelds[0];
    let anything = thief.topology.roles.current(Role::Member).clone();
    thief.topology.roles.define(thief.identity.role, anything).expect("it is a role");
}

fn is_revoked_at(site: &Site, device: usize, revoked: DeviceId) -> bool {
    site.handhelds[device].mesh.as_ref().is_some_and(|mesh| mesh.revoked().any(|other| other == revoked))
}

/// Every running device has all that its server has. That may lack the hinted rows.
fn catch_up(site: &mut Site, are_rows_lacking: bool) -> Verdict {
    site.all().try_for_each(|device| {
        let topology = site.handhelds[device].topology.clone();
        site.call(device, |mesh, now| while mesh.caught_up(now, &topology, |_| are_rows_lacking) {})
    })
}

#[cfg(test)]
fn stay_synced(site: &mut Site, hours: u64, are_rows_lacking: bool) -> Verdict {
    let interval = seamline_nearby::CATCH_UP_INTERVAL;
    (0..hours * 3600 / interval.as_secs()).try_for_each(|_| {
        site.run_for(interval)?;
        catch_up(site, are_rows_lacking)
    })
}

/// Each gate has all the neighbours that it wants on its own side, so nothing but the tree tells it of the other side.
#[cfg_attr(test, test)]
pub(crate) fn two_entrances_hear_each_other_through_a_row_of_tills() -> Verdict {
    let place = |device: usize| device.clamp(5, 9);
    let mut site = settled(&[(Job::Gate, 6), (Job::Supervisor, 3), (Job::Gate, 6)], |site| {
        site.in_reach = Box::new(move |one, other| place(one).abs_diff(place(other)) <= 1);
    })?;
    let hints = [site.write(0)?, site.write(7)?, site.write(14)?];
    site.await_everywhere(&hints, ms(500)).map(drop)
}

/// The middle gate has all the links that it may have, and keeps calling tills that could give the far gates a shorter way.
#[cfg_attr(test, test)]
pub(crate) fn calls_that_are_dropped_at_once_do_not_unsettle_the_relays() -> Verdict {
    const PLACES: [usize; 27] =
        [1, 1, 3, 3, 2, 2, 0, 2, 2, 0, 2, 4, 0, 4, 4, 4, 4, 2, 0, 4, 4, 4, 2, 4, 0, 2, 4];
    (2220..2232).try_for_each(|seed| {
        let mut site = Site::new(seed, &[(Job::Supervisor, 14), (Job::Gate, 5), (Job::Till, 8)])?;
        site.in_reach = Box::new(|one, other| PLACES[one].abs_diff(PLACES[other]) <= 1);
        site.introduce_by_multicast()?;
        site.run_for(ms(60_000))?;
        (0..100).try_for_each(|_| {
            let hints = [site.write(18)?];
            let took = site.await_everywhere(&hints, ms(400))?;
            site.run_for(ms(400) - took)
        })
    })
}

#[cfg_attr(test, test)]
pub(crate) fn a_thief_who_poses_as_a_gate_swallows_no_refund() -> Verdict {
    let jobs = [(Job::Supervisor, 40), (Job::Gate, 4)];
    let mut site = settled(&jobs, |site| site.handhelds[0].tampering = Some(pose_as_listener))?;
    let hints = (1..44).map(|device| site.write(device)).collect::<Verdict<Vec<_>>>()?;
    site.await_everywhere(&hints, ms(500)).map(drop)
}

#[cfg_attr(test, test)]
pub(crate) fn a_till_that_poses_as_a_gate_is_sent_no_hint() -> Verdict {
    let mut site = settled(&[(Job::Till, 1), (Job::Gate, 3)], |site| {
        lift_own_limits(site);
        site.handhelds[0].tampering = Some(pose_as_listener);
    })?;
    let hints = [site.write(1)?];
    site.await_everywhere(&hints, ms(500))?;
    site.run_for(ms(1000))
}

#[cfg_attr(test, test)]
pub(crate) fn a_stolen_gate_voids_no_ticket() -> Verdict {
    let mut site = settled(&[(Job::Gate, 4)], lift_own_limits)?;
    let scans = [site.write(0)?];
    site.await_everywhere(&scans, ms(500))?;
    let ending = site.write_slot(0, "end/1")?;
    site.run_for(ms(1000))?;
    let holders = Vec::from_iter(site.all().filter(|&gate| site.handhelds[gate].has(&ending)));
    Rule::Hints.require(holders == [0], || format!("gates {holders:?} have an ending by gate 0"))
}

#[cfg_attr(test, test)]
pub(crate) fn a_relay_cannot_alter_a_hint_or_keep_the_true_one_out() -> Verdict {
    let mut site = settled(&[(Job::Gate, 3)], |site| {
        site.in_reach = Box::new(|one, other| (one, other) != (1, 2));
        site.handhelds[0].tampering = Some(|messages| {
            for message in messages {
                if let Message::Piece(piece) = message
                    && let [start @ .., last] = &piece.bytes[..]
                {
                    piece.bytes = [start, &[!last]].concat().into();
                }
            }
        });
    })?;
    let hints = [site.write(1)?];
    site.run_for(ms(1000))?;
    let heard = site.handhelds[2].mesh.iter().flat_map(|mesh| mesh.hints(&hints[0].topic)).count();
    Rule::Hints.require(heard == 0, || "gate 2 has taken an altered hint".into())?;
    site.in_reach = Box::new(|_, _| true);
    site.await_everywhere(&hints, ms(5000)).map(drop)
}

#[cfg_attr(test, test)]
pub(crate) fn a_flood_neither_evicts_nor_delays_honest_hints() -> Verdict {
    const FLOOD_HINT_BYTES: usize = 48 << 10;
    let mut site =
        settled(&[(Job::Gate, 3)], |site| site.in_reach = Box::new(|one, other| (one, other) != (0, 2)))?;
    let template = site.write(0)?;
    let mut honest = Vec::new();
    for round in 0..2 * HELD_BYTES_MAX / FLOOD_HINT_BYTES / 8 {
        for flood in 0..8 {
            let rows = vec![(template.rows[0].0.clone(), Bytes::from(vec![0; FLOOD_HINT_BYTES]))];
            let hint = Hint { topic: format!("gate/friday/north/friday/{round}/{flood}/"), rows };
            site.call(0, |mesh, _| mesh.publish(&hint))?;
        }
        honest.push(site.write(1)?);
        site.await_everywhere(&honest[round..], ms(200))?;
        site.run_for(ms(100))?;
    }
    let held = Vec::from_iter(site.handhelds.iter().flat_map(|it| &it.mesh).map(|mesh| mesh.held_bytes()));
    let is_full = |&bytes| (HELD_BYTES_MAX * 9 / 10..=HELD_BYTES_MAX).contains(&bytes);
    Rule::Soundness.require(held.iter().all(is_full), || format!("the gates hold {held:?} bytes"))?;
    site.await_everywhere(&honest, ms(0)).map(drop)
}

#[cfg_attr(test, test)]
pub(crate) fn a_revocation_reaches_every_role_and_drops_its_devices_hints_for_good() -> Verdict {
    let mut site = settled(&[(Job::Gate, 4), (Job::Till, 20)], |_| {})?;
    let (thief, hints) = (site.handhelds[0].identity.device, [site.write(0)?]);
    site.await_everywhere(&hints, ms(500))?;
    site.stop(0, false);
    site.call(23, |mesh, _| _ = mesh.revoke(PlainPapers::revocation(thief, 1)))?;
    site.run_for(ms(200))?;
    site.stop(1, false);
    [0, 1].into_iter().try_for_each(|device| site.start(device))?;
    site.run_for(ms(500))?;
    let unaware = Vec::from_iter(site.all().filter(|&device| !is_revoked_at(&site, device, thief)));
    Rule::Progress.require(unaware.is_empty(), || format!("devices {unaware:?} have not heard"))?;
    Rule::Hints.require((1..4).all(|gate| site.handhelds[gate].has(&hints[0])), || {
        "a gate has forgotten an entry, with no list to go by".into()
    })?;
    // The uplink returns.
    for device in site.all() {
        site.handhelds[device].topology.revoked.insert(thief);
        let topology = site.handhelds[device].topology.clone();
        site.call(device, |mesh, _| mesh.set_topology(topology))?;
    }
    site.stop(2, false);
    site.start(2)?;
    Rule::Hints.require((1..4).all(|gate| site.handhelds[gate].has(&hints[0])), || {
        "a gate has forgotten an entry, before its list has come".into()
    })?;
    catch_up(&mut site, false)?;
    site.stop(1, false);
    site.start(1)?;
    site.run_for(ms(500))?;
    Rule::Hints.require(!site.handhelds.iter().any(|it| it.has(&hints[0])), || {
        "a revoked gate's hint is kept".into()
    })
}

#[cfg_attr(test, test)]
pub(crate) fn a_thief_can_neither_forge_a_revocation_nor_replay_one_that_was_lifted() -> Verdict {
    let mut site = settled(&[(Job::Gate, 3)], |_| {})?;
    const VICTIM: DeviceId = DeviceId(7);
    for gate in [1, 2] {
        site.call(gate, |mesh, _| {
            mesh.take_directory(Directory { lifted: vec![(VICTIM, 1)], ..Directory::default() })
        })?;
        site.stop(gate, false);
    }
    site.handhelds[0].tampering = Some(|messages| {
        let forged = Revocation { seal: Bytes::new(), ..PlainPapers::revocation(VICTIM, 2) };
        let true_one = PlainPapers::revocation(DeviceId(8), 1);
        messages.push(Message::Revocations(vec![PlainPapers::revocation(VICTIM, 1), forged, true_one]));
    });
    [1, 2].into_iter().try_for_each(|gate| site.start(gate))?;
    site.run_for(ms(3000))?;
    Rule::Progress
        .require(is_revoked_at(&site, 1, DeviceId(8)), || "the thief's messages never came".into())?;
    Rule::Hints
        .require(!is_revoked_at(&site, 1, VICTIM), || "a device in good standing is taken for revoked".into())
}

/// One gate is off for half a day, so its copy outlasts the others'.
#[test]
fn a_hint_goes_after_a_synced_day_and_no_neighbour_brings_it_back() -> Verdict {
    let mut site = settled(&[(Job::Gate, 3)], |_| {})?;
    let hints = [site.write(0)?];
    site.await_everywhere(&hints, ms(500))?;
    site.stop(2, false);
    stay_synced(&mut site, 12, false)?;
    site.start(2)?;
    stay_synced(&mut site, 11, false)?;
    site.await_everywhere(&hints, ms(0))?;
    stay_synced(&mut site, 2, false)?;
    site.stop(1, false);
    site.start(1)?;
    let holders =
        |site: &Site| Vec::from_iter(site.all().filter(|&gate| site.handhelds[gate].has(&hints[0])));
    stay_synced(&mut site, 1, false)?;
    assert_eq!(holders(&site), [2]);
    stay_synced(&mut site, 11, false)?;
    assert_eq!(holders(&site), [0; 0]);
    let fresh = [site.write(0)?];
    site.await_everywhere(&fresh, ms(500)).map(drop)
}

#[test]
fn a_hint_stays_through_an_outage_and_while_the_list_lacks_its_row() -> Verdict {
    let mut site = settled(&[(Job::Gate, 2)], |_| {})?;
    let hints = [site.write(0)?];
    site.run_for(ms(30 * 3_600_000))?;
    stay_synced(&mut site, 1, false)?;
    site.await_everywhere(&hints, ms(0))?;
    stay_synced(&mut site, 25, true)?;
    site.await_everywhere(&hints, ms(0))?;
    catch_up(&mut site, false)?;
    assert!(!site.handhelds.iter().any(|it| it.has(&hints[0])));
    Ok(())
}
