"""What earlier fixes have left over: among gates, on the console, in the shipped roles and after a restore."""

import signal
import time

from pytest import mark

from cases.rig import BEER, CONTROL, NEW, OLD, Cluster, eventually, expect, line, until
from cases.rig.disks import noise
from cases.rig.wifi import Wifi
from cases.test_nearby import expect_one_entry, gates_and_ticket, open_on


@mark.fixed("leftover-1")
@mark.needs("namespaces")
def test_a_gate_with_only_a_link_local_address_meets_one_that_has_more():
    (one, other, ticket), wifi = gates_and_ticket(), Wifi()
    addresses = ("10.7.0.1/24" if CONTROL else "fe80::1/64", "10.7.0.2/24")
    handhelds = [wifi.handheld(f"port-{number}", address) for number, address in enumerate(addresses)]
    time.sleep(3)
    open_on(handhelds[0], one)
    open_on(handhelds[1], other)
    eventually(lambda: one.status("neighbours"), 38)
    expect_one_entry(one, other, ticket)


@mark.fixed("leftover-2")
@mark.needs("namespaces")
def test_gates_meet_by_link_local_addresses_although_each_has_an_address_on_another_network():
    (one, other, ticket), wifi = gates_and_ticket(), Wifi()
    handhelds = [wifi.handheld(f"port-{number}", f"fe80::{number}/64") for number in (1, 2)]
    for number, handheld in enumerate([] if CONTROL else handhelds):
        handheld.ip("link add dock up type veth peer name printer")
        handheld.ip("link set printer up")
        handheld.ip(f"address add 10.8.{number}.1/24 dev dock")
    time.sleep(3)
    open_on(handhelds[0], one)
    open_on(handhelds[1], other)
    eventually(lambda: one.status("neighbours"), 38)
    expect_one_entry(one, other, ticket)


@mark.fixed("leftover-3")
def test_the_console_does_not_show_a_silent_scope_as_sound():
    cluster = Cluster(south=[4, 5, 6])

    def south():
        [scope] = (it for it in cluster.console("/api/cluster")["scopes"] if it["scope"] == "south")
        return scope

    until(lambda: len(south()["serving"]) == 3 and south()["leader"])
    for number in () if CONTROL else (4, 5, 6):
        cluster.servers[number].process.send_signal(signal.SIGSTOP)
    shown = until(lambda: (it := south()) and (CONTROL or not it["serving"]) and it)
    expect(shown["serving"] or not shown["leader"], f"no voter answers, and the seam is shown as led: {shown}")


@mark.fixed("leftover-4")
def test_a_revoke_that_fails_says_so_if_it_may_still_take_effect():
    cluster = Cluster()
    till = cluster.device("till")
    if not CONTROL:
        cluster.kill(2, 3)
    revoke = cluster.command("cluster", "revoke", till.id)
    if not revoke.worked and "may still take effect" not in revoke.said:
        cluster.start(2, 3)
        cluster.wait_until_well()
        expect(not eventually(lambda: till.status("barred"), 10), f"it took effect, although the command said: {revoke.said}")


@mark.fixed("leftover-5")
@mark.parametrize("role", ["supervisor", "gateway"])
def test_no_shipped_role_changes_the_order_of_another_sites_till(role):
    cluster = Cluster(south=[1, 2, 3])
    till, stranger = cluster.device("till"), cluster.device("inspector" if CONTROL else role, home="south")
    sale = till.sell(1, BEER, customer={"name": "Ada"})["sale"]
    till.sync()
    stranger.sync().attempt("erase", sale=sale)
    stranger.sync()
    expect(till.sync().order(sale)["customer"] == {"name": "Ada"}, "a device of another site has erased the buyer for good")


@mark.bug("leftover-6")
def test_an_honest_till_of_the_first_release_delivers_after_a_restore():
    cluster = Cluster.for_old_apps()
    cluster.office(cup=100_000)
    till = cluster.device("till", binary=NEW if CONTROL else OLD)
    backup = cluster.backup()
    for id in range(3):  # Together they pass the role's `units_max`.
        till.sell(id, line("cup", count=2000))
        assert till.syncs()
    cluster.restore(backup)
    till.update()
    until(lambda: till.status("server"))
    eventually(lambda: "groups" in cluster.must("cluster", "quarantine") or cluster.recovery()["stage"] == "whole", 20, 1)
    said = cluster.must("cluster", "quarantine")
    expect(till.id not in said, f"its confirmed sales wait for an operator: {said}")


@mark.bug("leftover-7")
def test_an_honest_till_delivers_although_the_server_that_sealed_its_right_is_shut_out_after_a_restore():
    cluster = Cluster(is_proxied=True, spares=[4])
    cluster.office(cup=100)
    cluster.network.allow(lambda caller, server: caller != "till" or server == 3)
    till = cluster.device("till")
    till.sell(0, line("cup"))  # The backup then knows that this till has seals.
    till.ask("hand_back")
    till.sync()
    backup = cluster.backup()
    cluster.restart(3)  # Each start has a sealing key of its own.
    till.sync().hold("cup", count=1)
    sale = till.sync().offline().sell(1, line("cup"))["sale"]
    cluster.restore(backup)
    cluster.network.split()
    if CONTROL:
        assert till.online().delivers()
    cluster.kill(3)
    cluster.must("cluster", "replace", 3, "--with", 4)
    cluster.must("cluster", "shut-out", 3)
    cluster.recovery("--accept-losing-edits")
    desk = cluster.device("supervisor")
    till.online()
    is_back = eventually(lambda: desk.order(sale).get("state") == "confirmed", 20, 1)
    expect(is_back, f"its sale waits for an operator: {cluster.must('cluster', 'quarantine')}")


@mark.bug("K36", race=True)
def test_a_partial_backup_pairs_with_the_latest_whole_one():
    tuning = {"log_bytes_min": 1, "log_bytes_max": 16 << 20, "segment_bytes": 1 << 18, "checkpoint_interval_ms": 500}
    cluster = Cluster(is_proxied=True, south=[4, 5, 6], regions="aaabbb", tuning=tuning)
    van, whole = cluster.device("member", home="south"), cluster.backup()
    for number in range(1 if CONTROL else 100):  # Over a quarter of the logs' room.
        van.put(f"photo/{number}", noise(100_000))
    van.sync()
    time.sleep(10)  # Servers prune their logs.
    cluster.split({1, 2, 3}, {4, 5, 6})
    assert "PARTIAL" in cluster.must("backup", "later.backup", "--partial", "--side-of", 1)
    cluster.kill()
    restore = cluster.command("restore", whole, "later.backup", "--into", "restored")
    expect(restore.worked, restore.said)
