//! A root that is forced while its old voters are only cut off. Whatever either side does, the two must merge.

use std::time::Duration;

use seamline_core::{Role, Roles, ServerId};
use seamline_server::{AccessOrder, Epoch, Order, Overview, Ruling, Tuning};

use super::{all_but, catch_moment, ids, one_site, put, show, stage};
use crate::ousting::insist;
use crate::plan::{Plan, scope};
use crate::steps::FOR_GOOD;
use crate::violation::{Rule, Verdict};
use crate::world::World;

const DEVICES: usize = 12;

/// Five servers, of which 1 to 3 vote in the root. A thousand rows make a floor want to leave absent servers behind.
fn cluster(seed: u64, site_hosts: &[u16], log_bytes_min: u64) -> Verdict<World> {
    let mut plan = Plan::calm(DEVICES);
    plan.topology.servers.remove(&ServerId(6));
    plan.topology.scopes = [(scope("root"), ids(&[1, 2, 3])), (scope("north"), ids(site_hosts))].into();
    plan.homes = vec![scope("north"); DEVICES];
    plan.tuning = Tuning {
        segment_bytes: 4 << 10,
        log_bytes_min,
        log_bytes_max: 64 << 10,
        checkpoint_interval: Duration::from_millis(300),
        ..plan.tuning
    };
    let mut world = stage(plan, seed)?;
    world.run_for(Duration::from_secs(2)).map(|()| world)
}

fn divide(world: &mut World, these: &[u16], those: &[u16]) -> Verdict {
    world.links.rejoin();
    world.links.divide(&ids(these), &ids(those), false, FOR_GOOD);
    world.run_for(Duration::from_secs(3))
}

/// Servers 3 to 5 force every seam, and take the site over. `host` is the one of them that has it.
fn take_over(world: &mut World, host: u16) -> Verdict {
    let (site, rebels) = (scope("north"), ids(&[3, 4, 5]));
    for scope in [scope("root"), site] {
        let is_led = |overview: &Overview| overview.leader(scope).is_some_and(|it| rebels.contains(&it));
        insist(world, ServerId(host), &Order::ForceSeam(scope, Epoch::default()), is_led)?;
    }
    let has_moved = |overview: &Overview| rebels.iter().all(|host| overview.voters(site).contains(host));
    insist(world, ServerId(host), &Order::Move(site, rebels.clone()), has_moved)
}

/// Has some device of one of these servers write so many rows, and get their receipts.
fn write_at(world: &mut World, servers: &[u16], rows: usize) -> Verdict {
    let status =
        |world: &World, device: usize| world.handhelds[device].status(world.now).expect("the app is running");
    let is_there =
        |world: &World, device| status(world, device).server.is_some_and(|it| servers.contains(&it.0));
    let mut device = (0..DEVICES).find(|&device| is_there(world, device)).unwrap_or(0);
    // All may have settled on the other side. A new device chooses at random.
    while !is_there(world, device) {
        Rule::Progress
            .require(world.handhelds.len() < 4 * DEVICES, || format!("servers {servers:?} take no device"))?;
        device = world.add_device(scope("north"));
        world.run_for(Duration::from_secs(1))?;
    }
    let prefix = world.now.as_millis();
    for row in 0..rows {
        put(world, device, &format!("{prefix}/{row}"), 20)?;
        world.run_for(Duration::from_millis(20))?;
    }
    world.run_for(Duration::from_secs(2))?;
    Rule::Progress.require(status(world, device).unreceived_groups == 0, || {
        format!("servers {servers:?} give no receipts")
    })
}

/// Ends the partition. The site's new hosts must then have just so many rows, and every device must be served.
fn require_merging(world: &mut World, rows: usize) -> Verdict {
    world.mend_servers();
    world.run_for(Duration::from_secs(30))?;
    for (server, host) in &world.hosts {
        let is_stuck = host.status(world.now).is_some_and(|status| status.counters.dead_ends > 0);
        Rule::Convergence.require(!is_stuck, || format!("server {server} lacks batches that no log has"))?;
    }
    let devices = world.handhelds.len();
    (0..devices).try_for_each(|device| put(world, device, &format!("later/{device}"), 20))?;
    world.run_for(Duration::from_secs(10))?;
    for host in ids(&[3, 4, 5]) {
        let site = world.inspect(host, scope("north"))?;
        let (found, due) = (site.keys().filter(|key| !key.starts_with('$')).count(), rows + devices);
        Rule::Convergence.require(found == due, || format!("server {host} has {found} rows, not {due}"))?;
    }
    Ok(())
}

/// The site's old hosts must let go of it, or a move would free no disk.
fn require_dropped_by(world: &World, servers: &[u16]) -> Verdict {
    ids(servers).into_iter().try_for_each(|server| {
        let status = world.hosts[&server].status(world.now).expect("the server is running");
        let is_kept = status.scopes.iter().any(|kept| kept.scope == scope("north") && kept.hosted);
        Rule::Convergence.require(!is_kept, || format!("server {server} still hosts the site"))
    })
}

/// Repeats an order for ten seconds, and returns how things then stand.
fn urge(world: &mut World, server: u16, order: &Order) -> Verdict<Overview> {
    for _ in 0..100 {
        world.give_order(ServerId(server), order);
        world.run_for(Duration::from_millis(100))?;
    }
    Ok(show(world, ServerId(server)))
}

#[cfg_attr(test, test)]
pub(crate) fn the_sides_merge_however_much_each_has_written() -> Verdict {
    let cases = [(0, [1000, 100]), (200 << 10, [4000, 1000]), (0, [1000, 1000])];
    let in_turn = (0..12).map(|seed| (seed, seed as usize % cases.len()));
    let further = [(1, 0), (2, 0), (0, 1), (2, 1), (0, 2), (1, 2), (3, 2), (4, 2), (6, 2), (7, 2)];
    for (seed, case) in in_turn.chain(further) {
        let (log_bytes_min, rows) = cases[case];
        let mut world = cluster(seed, &[1, 2, 3], log_bytes_min)?;
        divide(&mut world, &[1, 2], &[3, 4, 5])?;
        take_over(&mut world, 3)?;
        write_at(&mut world, &[1, 2], rows[0])?;
        write_at(&mut world, &[3, 4, 5], rows[1])?;
        require_merging(&mut world, rows[0] + rows[1])?;
        require_dropped_by(&world, &[1, 2])?;

        world.replace_disk(ServerId([2, 5][seed as usize % 2]), Default::default(), Duration::ZERO);
        require_merging(&mut world, rows[0] + rows[1])?;
    }
    Ok(())
}

#[test]
fn the_sides_merge_if_one_server_gives_each_its_majority_in_turn() -> Verdict {
    for seed in 0..4 {
        let mut world = cluster(seed, &[1, 2, 5], 0)?;
        divide(&mut world, &[1, 2, 5], &[3, 4])?;
        write_at(&mut world, &[1, 2, 5], 1000)?;
        divide(&mut world, &[1, 2], &[3, 4, 5])?;
        take_over(&mut world, 5)?;
        write_at(&mut world, &[1, 2], 1000)?;
        write_at(&mut world, &[3, 4, 5], 1000)?;
        require_merging(&mut world, 3000)?;
    }
    Ok(())
}

#[cfg_attr(test, test)]
pub(crate) fn a_minority_can_neither_force_the_root_nor_shrink_the_cluster() -> Verdict {
    let (mut world, root) = (cluster(0, &[1, 2, 3], 0)?, scope("root"));
    divide(&mut world, &[1, 2, 5], &[3, 4])?;
    let overview = urge(&mut world, 3, &Order::ForceSeam(root, Epoch::default()))?;
    let is_unforced = overview.charters[&root].epoch == Epoch::default();
    Rule::Convergence.require(is_unforced, || "a minority has forced the root".into())?;

    divide(&mut world, &[1, 2], &[3, 4, 5])?;
    let overview = urge(&mut world, 1, &Order::RemoveServer(ServerId(4)))?;
    assert!(overview.leader(root).is_some());
    Rule::Convergence
        .require(overview.placement.removed.is_empty(), || "a minority has removed a member".into())
}

#[test]
fn a_force_that_loses_its_majority_at_once_yields_to_the_members_that_the_old_side_agrees() -> Verdict {
    let (mut world, root) = (cluster(0, &[1, 2, 3], 0)?, scope("root"));
    divide(&mut world, &[1, 2], &[3, 4, 5])?;
    world.run_for(Duration::from_secs(5))?;

    // Server 5 changes sides while its last report still counts.
    world.links.rejoin();
    world.links.divide(&ids(&[1, 2, 5]), &ids(&[3, 4]), false, FOR_GOOD);
    let overview = urge(&mut world, 3, &Order::ForceSeam(root, Epoch::default()))?;
    assert!(overview.leader(root).is_some() && !overview.is_in_force(root));
    let is_removed = |overview: &Overview| overview.placement.removed.contains_key(&ServerId(4));
    insist(&mut world, ServerId(1), &Order::RemoveServer(ServerId(4)), is_removed)?;

    world.mend_servers();
    insist(&mut world, ServerId(3), &Order::Show, |overview| {
        overview.is_in_force(root) && is_removed(overview)
    })
}

/// Each of the two has a majority, and goes on to change the placement in its own way.
#[test]
fn of_two_servers_that_force_the_root_at_once_the_winners_placement_stands() -> Verdict {
    for seed in 0..4 {
        let (mut world, root) = (cluster(seed, &[3, 4, 5], 0)?, scope("root"));
        [1, 2].into_iter().for_each(|voter| world.cut_server_power(ServerId(voter), FOR_GOOD));
        world.run_for(Duration::from_secs(10))?;
        for server in [4, 5] {
            world.give_order(ServerId(server), &Order::ForceSeam(root, Epoch::default()));
        }
        for _ in 0..1000 {
            for server in [4, 5] {
                let delay = FOR_GOOD * u32::from(server);
                world.give_order(ServerId(server), &Order::ReplaceAfter(Some(delay)));
            }
            world.run_for(Duration::from_millis(2))?;
        }
        require_merging(&mut world, 0)?;
        let is_done = |overview: &Overview| overview.placement.replace_after == Some(FOR_GOOD);
        for server in world.servers() {
            insist(&mut world, server, &Order::ReplaceAfter(Some(FOR_GOOD)), is_done)?;
            assert!(show(&mut world, server).is_in_force(root));
        }
    }
    Ok(())
}

/// Server 5 gives the force its majority. It then forgets that, and comes up beside the old voters.
#[cfg_attr(test, test)]
pub(crate) fn the_sides_merge_if_a_server_that_backed_the_force_loses_its_disk_and_joins_the_old_voters()
-> Verdict {
    for (seed, is_rolled_back) in [(0, false), (1, true), (2, false), (3, true)] {
        let mut world = cluster(seed, &[1, 2, 3], 0)?;
        let disk = if is_rolled_back { world.snapshot(ServerId(5)) } else { Default::default() };
        divide(&mut world, &[1, 2], &[3, 4, 5])?;
        take_over(&mut world, 3)?;
        // With fewer members, the forced side still has a majority when server 5 has left it.
        for leaver in ids(&[1, 2]) {
            let is_idle = |overview: &Overview| overview.duties(leaver).is_empty();
            insist(&mut world, ServerId(3), &Order::Drain(leaver, None), is_idle)?;
            let is_removed = |overview: &Overview| overview.placement.removed.contains_key(&leaver);
            insist(&mut world, ServerId(3), &Order::RemoveServer(leaver), is_removed)?;
        }
        world.replace_disk(ServerId(5), disk, Duration::from_secs(1));
        divide(&mut world, &[1, 2, 5], &[3, 4])?;
        write_at(&mut world, &[1, 2], 1000)?;
        write_at(&mut world, &[3, 4], 1000)?;
        require_merging(&mut world, 2000)?;
    }
    Ok(())
}

/// Three of five members are left, and one of them restarts. It cannot tell the dead from a side that it has forgotten.
#[test]
fn a_member_that_hears_too_few_others_counts_again_once_it_is_vouched_for() -> Verdict {
    let (mut world, first, restarted) = (cluster(0, &[1, 2, 3], 0)?, ServerId(1), ServerId(3));
    [4, 5].into_iter().for_each(|member| world.cut_server_power(ServerId(member), FOR_GOOD));
    world.stop_server(restarted, Duration::ZERO);
    world.run_for(Duration::from_secs(5))?;
    let removal = Order::RemoveServer(ServerId(5));
    let overview = urge(&mut world, 1, &removal)?;
    assert!(overview.placement.removed.is_empty());
    assert_eq!(overview.unsure_members(), [restarted]);

    let vouch = Order::Vouch(restarted, overview.present[&restarted].start);
    insist(&mut world, first, &vouch, |overview| overview.unsure_members().is_empty())?;
    insist(&mut world, first, &removal, |overview| !overview.placement.removed.is_empty())
}

/// Before the partition one device is revoked, and in it the forced side reinstates that. Before they miss the others, the old voters
/// revoke another, discard a third and define a role. As the sides merge, an
/// operator gives one order after another.
#[cfg_attr(test, test)]
pub(crate) fn what_the_old_voters_ruled_about_devices_outlasts_the_force() -> Verdict {
    let rule = |world: &mut World, server, device: usize, ruling| {
        let device = world.handhelds[device].identity.device;
        let order = Order::Access(AccessOrder::Rule(device, ruling));
        insist(world, ServerId(server), &order, |it| it.placement.rulings.on(device) == Some(ruling))
    };
    for seed in 0..3 {
        let mut world = cluster(seed, &[1, 2, 3], 0)?;
        rule(&mut world, 3, 0, Ruling::Revoked)?;
        world.links.divide(&ids(&[1, 2]), &ids(&[3, 4, 5]), false, FOR_GOOD);
        rule(&mut world, 1, 1, Ruling::Revoked)?;
        rule(&mut world, 1, 2, Ruling::Revoked)?;
        rule(&mut world, 1, 2, Ruling::Discarded)?;
        let role = "clerk".parse().expect("the name is valid");
        let order = Order::Access(AccessOrder::SetRoles(vec![(
            role,
            Roles::default().current(Role::Member).clone(),
        )]));
        let has_role = |overview: &Overview| !overview.placement.topology.roles.editions(role).is_empty();
        insist(&mut world, ServerId(1), &order, has_role)?;
        world.run_for(Duration::from_secs(3))?;
        take_over(&mut world, 3)?;
        rule(&mut world, 3, 0, Ruling::Reinstated(0))?;

        world.mend_servers();
        for step in 1..=1000 {
            world.give_order(ServerId(3), &Order::ReplaceAfter(Some(FOR_GOOD * step)));
            world.run_for(Duration::from_millis(5))?;
        }
        world.run_for(Duration::from_secs(10))?;
        for server in world.servers() {
            let overview = show(&mut world, server);
            let rulings =
                [0, 1, 2].map(|it| overview.placement.rulings.on(world.handhelds[it].identity.device));
            let due = [Ruling::Reinstated(0), Ruling::Revoked, Ruling::Discarded].map(Some);
            Rule::Durability.require(rulings == due && has_role(&overview), || {
                format!("server {server} has the rulings {rulings:?}, or lacks the role")
            })?;
        }
        rule(&mut world, 3, 1, Ruling::Reinstated(0))?;
    }
    Ok(())
}

/// Two voters agree to shut a removed server out just as they are cut off, and the root is forced without them.
#[cfg_attr(test, test)]
pub(crate) fn a_shut_out_that_only_the_old_voters_had_outlasts_the_force() -> Verdict {
    let (mut world, root, leaver) = (stage(one_site(6, 1), 0)?, scope("root"), ServerId(6));
    let is_removed = |overview: &Overview| overview.placement.removed.contains_key(&leaver);
    let is_shut_out = |overview: &Overview| overview.placement.shut_out.contains(&leaver);
    world.run_for(Duration::from_secs(10))?;
    insist(&mut world, ServerId(1), &Order::RemoveServer(leaver), is_removed)?;
    world.run_for(Duration::from_secs(10))?;
    let leader = show(&mut world, ServerId(1)).leader(root).expect("the root is led");
    let old = [leader, all_but(&world, leader)[0]];
    let rest: Vec<_> = world.servers().into_iter().filter(|server| !old.contains(server)).collect();
    world.give_order(leader, &Order::ShutOut(leaver));
    world.links.divide(&old, &rest, false, FOR_GOOD);
    world.run_for(Duration::from_secs(3))?;
    insist(&mut world, rest[0], &Order::ForceSeam(root, Epoch::default()), |it| it.is_in_force(root))?;
    assert!(is_shut_out(&show(&mut world, leader)) && !is_shut_out(&show(&mut world, rest[0])));

    world.mend_servers();
    world.run_for(Duration::from_secs(20))?;
    for server in (1..=5).map(ServerId) {
        let is_kept = is_shut_out(&show(&mut world, server));
        Rule::Durability.require(is_kept, || format!("server {server} takes it for a peer again"))?;
    }
    Ok(())
}

/// Two voters agree to remove a member, and die. The others have heard of that, but have no batch that says so.
#[cfg_attr(test, test)]
pub(crate) fn a_force_is_ratified_although_the_last_change_of_members_is_in_no_cut() -> Verdict {
    let (mut world, root, leaver) = (stage(one_site(6, 1), 0)?, scope("root"), ServerId(6));
    world.run_for(Duration::from_secs(10))?;
    let leader = show(&mut world, ServerId(1)).leader(root).expect("the root is led");
    let doomed = [leader, all_but(&world, leader)[0]];
    let rest: Vec<_> = world.servers().into_iter().filter(|server| !doomed.contains(server)).collect();
    world.give_order(leader, &Order::RemoveServer(leaver));
    world.links.divide(&doomed, &rest, false, FOR_GOOD);
    world.run_for(Duration::from_secs(3))?;
    // It is told as a silent member is, and cannot pull.
    world.links.cut(leader, ServerId(4), Duration::ZERO);
    catch_moment(&mut world, "the rest have heard", |world| {
        show(world, ServerId(5)).placement.removed.contains_key(&leaver)
    })?;
    doomed.into_iter().for_each(|voter| world.cut_server_power(voter, FOR_GOOD));
    insist(&mut world, rest[0], &Order::ForceSeam(root, Epoch::default()), |it| it.is_in_force(root))
}
