"""What the doubt after lost history, and the roll call after a restore, do not wait for."""

import shutil
import time

from pytest import mark

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, line, result, seat, sync, until
from cases.rig.disks import full, noise, small_disk

ARENA = ["14A", "14B", "14C"]
BAR = '[role.bar]\nread = ["*:"]\nwrite = ["@home:"]\nsell = ["@home:"]\n'


def copy_disks(cluster):
    cluster.kill()
    for server in cluster.servers.values():
        shutil.copytree(server.data, f"{server.data}.old")
    cluster.restart()


def put_disks_back(cluster):
    cluster.kill()
    for server in cluster.servers.values():
        shutil.rmtree(server.data)
        shutil.move(f"{server.data}.old", server.data)
    cluster.restart()


@mark.fixed("minutes-1")
def test_stock_stays_in_doubt_for_a_till_that_enrolled_in_the_lost_history():
    cluster, till, other = expect_doubt_to_await_a_lost_till(has_newcomer=False)
    cluster.end_doubt(till.open())
    expect(eventually(lambda: result(other.offer(3, seat("14A"))) == "confirmed", 20, 1), "all are back, and no stock is granted")
    expect(result(other.offer(4, seat("14C"))) != "confirmed", "14C is sold twice after its till was back")


@mark.fixed("minutes-6")
def test_a_new_device_hides_no_till_that_enrolled_in_the_lost_history():
    expect_doubt_to_await_a_lost_till(has_newcomer=True)


def expect_doubt_to_await_a_lost_till(has_newcomer):
    """The control enrols it before the copy."""
    cluster = Cluster()
    cluster.office(arena=ARENA)
    other = cluster.device("till", "other")
    early = CONTROL and cluster.device("till").sync()
    copy_disks(cluster)
    till = early or cluster.device("till")
    till.sync().sell(1, seat("14C"))
    sync(till, other)
    till.close()
    other.close()
    put_disks_back(cluster)
    if has_newcomer:
        cluster.device("till", "newcomer").sync()
    until(other.open().is_withheld)
    assert cluster.alarm_names("lost_history")
    sold = eventually(lambda: result(other.offer(2, seat("14C"))) == "confirmed", 15, 1)
    expect(not sold, f"with no flag, 14C is sold twice after a device proved the loss: {cluster.recovery()}")
    return cluster, till, other


@mark.fixed("minutes-2")
@mark.parametrize(("role", "scope"), [("bar", "north"), ("supervisor", "south")])
def test_a_doubt_about_stock_refuses_no_unlimited_sale(role, scope):
    """Neither role may read that scope's stock. The control offers no beer until the doubt has ended."""
    cluster, beer = Cluster(roles=BAR, south=[1, 2, 3]), {**BEER, "scope": scope}
    bar, away = cluster.device(role, "bar"), cluster.device("till", "away")
    sync(bar, away)
    copy_disks(cluster)
    bar.sync().sell(1, beer)
    sync(bar, away)
    away.close()
    put_disks_back(cluster)
    until(bar.is_withheld)
    until(lambda: cluster.recovery()["unheard"] == ["away"])
    answers = [] if CONTROL else [bar.offer(2, beer)]
    cluster.end_doubt(away.open())
    answers.append(bar.close().open().sync().offer(3, beer))
    expect(all(result(it) == "confirmed" for it in answers), f"during the doubt, and after its end and a restart: {answers}")


@mark.fixed("minutes-3")
@mark.needs("namespaces")
def test_a_recovery_names_a_change_to_stock_that_was_made_from_a_full_disk():
    cluster, disk = Cluster(), small_disk(64)
    office, till = cluster.device("operator", "office", disk=disk), cluster.device("till")
    backup = cluster.backup()
    with full(disk):
        assert CONTROL or any("error" in office.attempt("commit", edits=[{"set": f"k{n}", "value": noise(2000)}]) for n in range(9000))
        assert CONTROL or any("error" in office.attempt("commit", edits=[{"set": "k", "value": ""}]) for n in range(900))
        refusal = office.attempt("create_items", items=[{"item": "camping", "count": 3}]).get("error")
        office.close()
    office.open().sync()
    if refusal:
        expect(not office.attempt("stock", item="camping").get("items"), f"the item was created, after {refusal}")
        office.create("camping", 3)
    till.sync().sell(1, line("camping"))
    sync(till, office)
    cluster.restore(backup)
    if eventually(lambda: cluster.recovery()["stage"] == "whole", 20, 1):
        answer = office.sync().attempt("stock", item="camping")
        expect(answer.get("items"), f"with no flag, the item is gone: {answer}. Alarms: {cluster.alarms()}")


@mark.fixed("minutes-4")
def test_a_till_that_calls_with_a_lost_cut_stops_grants_although_a_spare_is_down():
    """Server 4 hosts no site and has no vote. The control starts it too."""
    cluster = Cluster(spares=[4])
    cluster.office(arena=ARENA).close()
    till, other = cluster.device("till"), cluster.device("till", "other").sync().close()
    copy_disks(cluster)
    till.sync().sell(1, seat("14C"))
    till.sync().close()
    put_disks_back(cluster)
    if not CONTROL:
        cluster.kill(4)
    till.open().syncs(30)
    assert other.open().syncs()
    answer = other.offer(2, seat("14C"))
    expect(result(answer) != "confirmed", "14C is sold again, although the till that sold it has been calling for 30 s")


@mark.fixed("minutes-5")
def test_a_till_that_was_refused_while_a_cut_was_missed_is_told_to_offer_again():
    """A missed cut stops grants alone. In the control, it is refused since an absent till holds every shirt."""
    cluster = Cluster(spares=[4])
    if CONTROL:
        cluster.office(shirt=5)
        till, away = cluster.device("till"), cluster.device("till", "away")
        away.sync().hold("shirt", count=5)
        away.sync().close()
    else:
        _, _, till = miss_a_cut(cluster, shirt=5)
    assert result(till.offer(2, line("shirt"))) == "none_now"
    if CONTROL:
        away.open().sync().ask("hand_back")
        away.sync()
    else:
        cluster.start(4)
    until(lambda: not cluster.recovery()["unheard"])
    is_told = eventually(lambda: till.heard("offer_again", item="shirt"), 25, 1)
    shortages = till.ask("shortages")["shortages"]
    till.sell(3, line("shirt"))
    expect(is_told, f"25 s after the shirts came back on sale, the till still does not offer {shortages}")


def miss_a_cut(cluster, **items):
    """Server 4 is down, and the others' disks go back to before a sale."""
    office = cluster.office(arena=ARENA, **items).close()
    till, other = cluster.device("till"), cluster.device("till", "other").sync().close()
    copy_disks(cluster)
    till.sync().sell(1, seat("14C"))
    till.sync().close()
    time.sleep(2)  # Server 4 gets the last batches.
    cluster.kill()
    for number in 1, 2, 3:
        shutil.rmtree(data := cluster.servers[number].data)
        shutil.move(f"{data}.old", data)
    cluster.start(1, 2, 3)
    until(lambda: cluster.serves(1, 2, 3))
    till.open()
    expect(eventually(lambda: cluster.recovery()["unheard"] == ["till"], 40, 1), "nothing says that the till's cut is missed")
    assert cluster.alarm_names("recovering")
    return office, till, other.open().sync()


@mark.fixed("minutes-4")
@mark.parametrize("ending", ["it has the cut", "its disk is empty", "the flag"])
def test_grants_that_a_missed_cut_has_stopped_go_on(ending):
    cluster = Cluster(spares=[4])
    office, till, other = miss_a_cut(cluster)
    assert result(other.offer(2, seat("14A"))) == "none_now"
    if ending == "the flag":
        cluster.recovery("--accept-selling-twice")
    else:
        if ending == "its disk is empty":
            shutil.rmtree(cluster.servers[4].data)
        cluster.start(4)
        if ending == "its disk is empty":
            cluster.end_doubt(till, office.open())
        assert till.syncs(60)
    expect(eventually(lambda: result(other.offer(3, seat("14A"))) == "confirmed", 30, 1), f"no stock is granted: {cluster.recovery()}")
