"""What only an operator's step ends after servers' disks have gone back, what needs no step, and what no step can end."""

import shutil
import time
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, FRIDAY, NEW, V35, Cluster, eventually, expect, line, result, seat, sync, until
from cases.rig.device import Device
from cases.rig.disks import noise
from cases.rig.processes import shifted_clock
from cases.test_minutes import ARENA, copy_disks, put_disks_back


def sells(till: Device, id: int, label: str, limit_s: int = 10) -> bool:
    return bool(eventually(lambda: result(till.offer(id, seat(label), wait_ms=2000)) == "confirmed", limit_s, 1))


def go_back_without_the_fourth(cluster: Cluster, has_early_grant: bool, has_order: bool = True) -> tuple[Device, Device]:
    """Three of four disks go back to before a sale of 14C, and the fourth server stays down. The seam may grant a cap."""
    cluster.office(arena=ARENA, cap=100).close()
    till, other = cluster.device("till"), cluster.device("till", "other").sync().close()
    copy_disks(cluster)
    if has_order:
        till.sync().sell(1, seat("14C"))
    else:
        needs = [{"item": "arena", "seats": ["14C"]}]
        assert result(till.sync().ask("spend", needs=needs, edits=[], wait_ms=30_000)) == "confirmed"
    till.sync().close()
    time.sleep(2)  # Server 4 gets the last batches.
    cluster.kill()
    for number in 1, 2, 3:
        shutil.rmtree(data := cluster.servers[number].data)
        shutil.move(f"{data}.old", data)
    cluster.start(1, 2, 3)
    until(lambda: cluster.serves(1, 2, 3))
    other.open()
    if has_early_grant:
        until(lambda: result(other.offer(0, line("cap"))) == "confirmed", 1)
        assert other.syncs()
    return till, other


@mark.fixed("missed-pending")
def test_a_pending_sale_outlasts_a_missed_cut() -> None:
    cluster = Cluster(spares=[4])
    till, other = go_back_without_the_fourth(cluster, has_early_grant=False)
    sale = other.sync().offline().pend(2, line("cap"))
    till.open()
    cluster.until_history_is("missed")
    eventually(lambda: other.online().heard("settled", sale=sale), 5)
    cluster.start(4)
    expect(result(other.settlement(sale)) == "confirmed", "a pending sale is declined although there is stock")


def fork_a_seam(has_witness: bool, has_early_grant: bool, has_order: bool = True) -> tuple[Cluster, Device, Device]:
    """The fourth server then brings the history."""
    cluster = Cluster(spares=[4])
    till, other = go_back_without_the_fourth(cluster, has_early_grant, has_order)
    if has_witness:
        till.open()
        until(lambda: cluster.recovery()["unheard"] == ["till"], 1)
    cluster.start(4)
    cluster.wait_until_well()
    return cluster, till, other


@mark.fixed("fork-1")
@mark.parametrize("has_witness", [True, False])
def test_a_forked_seam_sells_no_seat_twice_with_the_flag_or_without(has_witness: bool) -> None:
    """In the control the seam decides nothing while its history is away."""
    cluster, _, other = fork_a_seam(has_witness, has_early_grant=not CONTROL)
    expect(not sells(other, 2, "14C"), "with no flag, 14C is sold twice")
    step = cluster.command("cluster", "recovery", "--accept-selling-twice")
    cluster.restart()
    expect(not sells(other, 2, "14C"), "after the flag and a restart, 14C is sold twice")
    expect(CONTROL or (not step.worked and "seamline restore" in step.said), f"the flag is not refused: {step.said}")
    expect(CONTROL or cluster.alarm_names("seamline restore"), "no alarm says what to do")


@mark.fixed("fork-2")
def test_a_restore_ends_a_fork_and_its_stocktake_goes_by_the_orders() -> None:
    cluster, till, other = fork_a_seam(has_witness=True, has_early_grant=True)
    eventually(lambda: cluster.recovery().get("history") == "forked", 20, 1)
    cluster.restore(cluster.backup())
    cluster.accept_losses("office")
    sync(till, other)
    assert len(cluster.confirmed()) == 2
    cluster.must("release-frozen", "--accept-selling-twice")
    expect(sells(other, 3, "14A"), "nothing sells after the restore")
    expect(not sells(other, 2, "14C", 5), "14C is released and sold twice, although the cluster has its order")


@mark.fixed("fork-3")
@mark.parametrize("is_archived", [True, False])
def test_that_stocktake_keeps_a_seat_whose_order_is_archived_or_was_never_written(is_archived: bool) -> None:
    cluster, till, other = fork_a_seam(has_witness=True, has_early_grant=True, has_order=is_archived)
    eventually(lambda: cluster.recovery().get("history") == "forked", 20, 1)
    cluster.restore(cluster.backup())
    cluster.accept_losses("office")
    sync(till, other)
    if is_archived:
        cluster.must("archive", "fri.archive", *FRIDAY)
        assert not cluster.confirmed()
    cluster.must("release-frozen", "--accept-selling-twice")
    expect(sells(other, 3, "14A"), "nothing sells after the restore")
    expect(not sells(other, 2, "14C", 5), "14C is released and sold twice")


@mark.fixed("fork-4")
@mark.parametrize("is_pruned", [False, True])
def test_a_fork_that_turns_up_late_sells_no_seat_twice(is_pruned: bool) -> None:
    """All disks go back to before a sale of 14C. Once logs and fingerprints are gone, server 1 gets the disk with that sale.

    That disk may itself have pruned the sale from its log. Once it is emptied, the operator's step ends the doubt.
    """
    forgetful = {"tombstones": 10, "checkpoint_interval_ms": 500, "segment_bytes": 4096, "log_bytes_min": 1}
    cluster = Cluster(tuning=None if CONTROL else forgetful)
    cluster.office(arena=ARENA, cap=100).close()
    till, other = cluster.device("till"), cluster.device("till", "other").sync().close()
    copy_disks(cluster)
    till.sync().sell(1, seat("14C"))["sale"]
    for id in range(2, 22) if is_pruned else ():
        till.sell(id, BEER, customer={"name": noise(2000)})
        time.sleep(1)  # The floor rises.
    till.sync().close()
    time.sleep(2)  # Server 1 gets the last batches.
    cluster.kill()
    data = cluster.servers[1].data
    shutil.copytree(data, f"{data}.lost")
    put_disks_back(cluster)
    other.open()
    for id in range(60):
        other.sell(id, line("cap"))
        time.sleep(1)  # Fingerprints go by rounds of checkpoints.
    other.sync()
    cluster.kill(1)
    shutil.rmtree(data)
    shutil.move(f"{data}.lost", data)
    cluster.start(1)
    history = eventually(lambda: cluster.recovery().get("history"), 60, 1)
    expect(not sells(other, 100, "14C"), "14C is sold twice")
    if history == "lost":
        cluster.empty_disk(1)
        cluster.wait_until_well()
        cluster.end_doubt()
        expect(sells(other, 101, "14A", 60), "nothing sells after the operator's step")


def replace(cluster: Cluster, number: int) -> None:
    """The server keeps the configuration that it had, as on a machine of its own."""
    command = cluster.servers[number].command
    place = command.index("--config") + 1
    command[place] = shutil.copy(command[place], f"server-{number}.toml")
    until(lambda: cluster.command("cluster", "replace", number).worked, 1)


def shows_the_lost_order(cluster: Cluster) -> bool:
    export = cluster.command("export", "north", "--orders", "orders.jsonl")
    return export.worked and "14C" in Path("orders.jsonl").read_text()


def return_after_much_trade(is_replaced: bool) -> None:
    """Hosts keep only their latest fingerprints, but forget none while a member is away."""
    cluster = Cluster(spares=[4], tuning={"tombstones": 20, "checkpoint_interval_ms": 100})
    _, other = go_back_without_the_fourth(cluster, has_early_grant=True)
    if is_replaced:
        replace(cluster, 4)
    writer = cluster.device("operator", "writer")
    for _ in range(20):
        writer.pipeline([{"op": "commit", "edits": [{"scope": scope, "set": "kv/x", "value": "x"} for scope in cluster.hosts]}] * 50)
        assert writer.syncs()
        time.sleep(1)  # Each sweep waits for a few checkpoints.
    cluster.start(4)
    until(lambda: cluster.recovery()["history"] or shows_the_lost_order(cluster), 1)
    expect(not sells(other, 2, "14C"), "with no flag, 14C is sold twice although the cluster shows its order")


@mark.fixed("fork-5")
def test_a_fork_is_noticed_however_long_a_member_was_away_with_its_history() -> None:
    return_after_much_trade(is_replaced=False)


@mark.fixed("fork-5-removed")
def test_so_it_is_if_that_server_was_replaced_meanwhile() -> None:
    return_after_much_trade(is_replaced=True)


@mark.fixed("fork-6")
def test_a_fork_that_the_earlier_build_met_sells_no_seat_twice_after_the_upgrade() -> None:
    cluster = Cluster(spares=[4], binary=NEW if CONTROL else V35, tuning={"checkpoint_interval_ms": 100})
    _, other = go_back_without_the_fourth(cluster, has_early_grant=True)
    cluster.start(4)
    until(lambda: CONTROL or shows_the_lost_order(cluster), 1)
    time.sleep(5)  # Hosts take a checkpoint, so that no start merges that history again.
    cluster.upgrade()
    expect(not sells(other, 2, "14C", 20), "with no flag, 14C is sold twice although the cluster shows its order")
    cluster.until_history_is("forked")
    cluster.restore(cluster.backup())
    other.update()
    cluster.accept_losses("office", "till")
    cluster.must("release-frozen", "--accept-selling-twice")
    expect(sells(other, 3, "14A", 60), "the fork outlasts a restore")
    expect(not sells(other, 2, "14C", 5), "14C is released and sold twice")


@mark.bug("doubt-6")
def test_no_step_is_needed_once_two_replaced_servers_are_back_with_their_disks() -> None:
    """Only they have a till's last cut, and neither is shut out. The control replaces one."""
    cluster = Cluster(is_proxied=True, north=[3, 4, 5], spares=[6])
    cluster.office(arena=ARENA).close()
    till = cluster.device("till")
    cluster.split([1, 2, 3, 6], [4, 5, "till"])
    till.sell(1, BEER)
    assert till.syncs()
    till.close()
    cluster.kill(4, 5)
    cluster.network.split()
    until(lambda: cluster.command("cluster", "force-seam", "north", "--accept-selling-twice").worked, 1)
    for number in [4] if CONTROL else [4, 5]:
        replace(cluster, number)
    till.open()
    until(lambda: cluster.recovery()["history"], 1)
    cluster.start(4, 5)
    until(lambda: cluster.status(4) and cluster.status(5))
    expect(till.syncs(30) and sells(till, 2, "14A", 30), f"no disk was lost, and the cluster stays stopped: {cluster.recovery()}")


@mark.fixed("retake-4")
def test_grants_go_on_unaided_if_a_missed_cut_turns_up_and_no_seam_has_forked() -> None:
    cluster, till, other = fork_a_seam(has_witness=True, has_early_grant=False)
    expect(till.syncs() and sells(other, 3, "14A", 60), f"no stock is granted: {cluster.recovery()}")
    expect(result(other.offer(2, seat("14C"))) != "confirmed", "14C is sold twice")


@mark.fixed("minutes-4-writer")
def test_one_wiped_disk_needs_no_step_although_the_other_holder_of_a_cut_was_down() -> None:
    cluster = Cluster()
    cluster.office(arena=ARENA).close()
    till, other = cluster.device("till"), cluster.device("till", "other").sync().close()
    writer = till.sync().status("server")
    wiped, third = (number for number in (1, 2, 3) if number != writer)
    cluster.kill(third)
    until(lambda: sells(till, 1, "14C"))
    assert till.syncs()
    till.close()
    cluster.kill(writer)
    cluster.empty_disk(wiped)
    cluster.start(third)
    till.open()
    until(lambda: cluster.recovery()["unheard"] == ["till"], 1)
    cluster.start(writer)
    expect(till.syncs() and sells(other.open(), 3, "14A", 60), f"no stock is granted: {cluster.recovery()}")
    expect(result(other.offer(2, seat("14C"))) != "confirmed", "14C is sold twice")


def lose_a_sale(cluster: Cluster) -> tuple[Device, Device, Device]:
    """Two tills have seen the sale of 14C, and a third has not. All are off, and the office is gone."""
    office = cluster.office(arena=ARENA).close()
    cluster.must("cluster", "revoke", office.id)
    till, witness, other = cluster.device("till"), cluster.device("till", "witness"), cluster.device("till", "other")
    other.sync().close()
    copy_disks(cluster)
    till.sync().sell(1, seat("14C"))
    sync(till, witness)
    till.close()
    witness.close()
    put_disks_back(cluster)
    return till, witness, other


@mark.fixed("doubt-1")
def test_a_doubt_outlasts_every_tills_return_and_a_restart_and_operators_can_work_meanwhile() -> None:
    cluster = Cluster()
    till, witness, other = lose_a_sale(cluster)
    for device in witness, till, other:
        assert device.open().delivers()
    until(lambda: cluster.alarm_names("lost_history"))
    expect(not sells(other, 2, "14A"), "stock is granted with no step")
    cluster.restart()
    expect(not sells(other, 2, "14A", 5) and not other.syncs(5), "a restart ends the doubt")
    cluster.must("cluster", "revoke", witness.id)
    cluster.backup()
    assert "cluster recovery" in cluster.command("export", "north", "--orders", "orders.jsonl").said
    cluster.end_doubt(till, other)
    expect(sells(other, 2, "14A") and not sells(other, 3, "14C", 3), "after the step, 14A must sell and 14C must not")


@mark.fixed("doubt-2")
def test_a_revoked_devices_proof_stops_nothing() -> None:
    cluster = Cluster()
    _, witness, other = lose_a_sale(cluster)
    cluster.must("cluster", "revoke", witness.id)
    sync(other.open())  # Every host now knows.
    witness.open()
    until(lambda: cluster.alarm_names("lost_history"))
    expect(sells(other, 2, "14A"), f"a revoked device has stopped the cluster: {cluster.recovery()}")


@mark.fixed("doubt-3")
def test_one_step_does_for_every_witness_although_a_doubt_had_ended_in_the_lost_history() -> None:
    cluster = Cluster()
    cluster.office(arena=ARENA).close()
    till, late = cluster.device("till"), cluster.device("till", "late")
    copy_disks(cluster)
    for server in cluster.servers.values():
        shutil.copytree(f"{server.data}.old", f"{server.data}.older")
    for id in 1, 2:
        till.sync().sell(id, seat(ARENA[id]))
        sync(till, late)
        late.close()
        put_disks_back(cluster)
        cluster.end_doubt(till)
        assert late.open().syncs()
        expect(cluster.recovery()["history"] is None, "a second witness of one loss needs a second step")
        for server in cluster.servers.values() if id == 1 else []:
            shutil.move(f"{server.data}.older", f"{server.data}.old")


@mark.fixed("doubt-4")
def test_a_new_device_at_a_slow_clock_ends_no_doubt() -> None:
    cluster = Cluster()
    office, other = cluster.office(arena=ARENA), cluster.device("till", "other")
    copy_disks(cluster)
    till = cluster.device("till")
    till.sync().sell(1, seat("14C"))
    sync(till, other)
    for device in till, other, office:
        device.close()
    clock = shifted_clock("-1h")
    for server in cluster.servers.values():
        server.command[:0] = clock
    put_disks_back(cluster)
    cluster.device("till", "newcomer", under=clock).sync()
    assert office.open().delivers() and other.open().delivers()
    until(lambda: cluster.alarm_names("lost_history"))
    expect(not sells(other, 2, "14C", 20), "with no flag, 14C is sold twice after a device proved the loss")


@mark.fixed("doubt-5")
@mark.parametrize("upgraded", [[1], [1, 2, 3]], ids=["mixed", "stored"])
def test_a_doubt_that_the_earlier_build_began_ends_only_by_the_step(upgraded: list[int]) -> None:
    """That build would end it once every till is back."""
    cluster = Cluster(binary=V35)
    office = cluster.office(arena=ARENA).close()
    till, witness = cluster.device("till"), cluster.device("till", "witness")
    copy_disks(cluster)
    till.sync().sell(1, seat("14C"))
    sync(till, witness)
    till.close()
    put_disks_back(cluster)
    until(lambda: "till" in cluster.recovery()["unheard"], 1)
    cluster.binary = NEW
    for number in upgraded:
        cluster.servers[number].command[0] = NEW
        cluster.restart(number)
    office.open()
    till.open()
    until(lambda: not cluster.recovery()["unheard"], 1)
    expect(not sells(witness, 2, "14A"), "stock is granted with no step")
    cluster.recovery("--accept-selling-twice")
    expect(sells(witness, 2, "14A", 30) and not sells(witness, 3, "14C", 3), "after the step, 14A must sell and 14C must not")
