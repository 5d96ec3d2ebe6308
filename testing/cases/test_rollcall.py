"""Where the roll call after a restore ends too early, or not at all, and what a gate forgets on the way."""

import shutil
import time

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, NEW, OLD, V34, V35, Cluster, eventually, expect, line, result, run, sync, until


def update(device):
    device.close().binary = NEW
    return device.open()


def missing(cluster):
    return {(it["subject"], it["reason"]) for it in cluster.recovery()["missing"]}


def ends_by_itself(cluster):
    return eventually(lambda: cluster.recovery()["stage"] == "whole", 20, 1)


def expect_to_wait_for(cluster, name):
    """A backup from an earlier release always has an entry of its own, so that the recovery waits proves nothing."""
    listed = missing(cluster)
    expect(any(subject in (name, f"north/{name}") for subject, _ in listed), f"the recovery waits, but for {listed}")


def expect_no_refund_alone(cluster, desk, sale):
    """The sale must be back, or the recovery must name its till."""
    if ends_by_itself(cluster):
        order = desk.sync().books()[sale]["order"]
        expect("broken" not in order, f"with no flag, a refund shows without its sale. Missing: {missing(cluster)}")
    else:
        expect_to_wait_for(cluster, "till")


@mark.fixed("rollcall-1")
@mark.parametrize("app", [V34, OLD], ids=["34", "33"])
def test_a_gate_whose_app_is_updated_during_the_recovery_remembers(app):
    """`cluster recovery` says "Update the app". The control does so before the restore."""
    cluster = Cluster(binary=V35)
    till, desk, east, west = cluster.device("till"), cluster.device("supervisor"), cluster.gate("east"), cluster.gate("west", binary=app)
    refunded, used = (till.sell(id, ENTRY, codes=True) for id in range(2))
    sync(till, desk, east)
    backup = cluster.backup()
    desk.ask("refund", sale=refunded["sale"])
    assert east.scan(used) == "admitted"
    sync(desk, east)
    until(lambda: west.attempt("ticket", sale=refunded["sale"]).get("ticket") and west.scan(refunded) == "void")
    until(lambda: west.ask("ticket", sale=used["sale"])["ticket"]["scans"])
    desk.close()
    east.close()
    if CONTROL:
        update(west).sync()
    cluster.restore(backup)
    if not CONTROL:
        until(lambda: ("west", "old_library") in missing(cluster))
    cluster.update()
    update(west)
    # Once release 0.1.0 has started over, nothing tells whether it had been put back.
    named = {(desk.name, "absent"), (east.name, "absent")} | ({("west", "unrecorded")} if app == OLD and not CONTROL else set())
    until(lambda: missing(cluster) == named)
    cluster.accept_losses(*(name for name, _ in named))
    verdicts = [west.sync().scan(ticket) for ticket in (refunded, used)]
    expect(verdicts == ["void", "duplicate"], f"a refunded and a used ticket are {verdicts}")


@mark.fixed("rollcall-2")
def test_a_till_that_went_back_is_not_whole_for_a_later_backup():
    """The operator goes back too far, and then restores the later backup, which knows nothing of that."""
    cluster = Cluster.at_format_35()
    till, desk = cluster.device("till"), cluster.device("supervisor")
    till.sell(1, BEER)
    till.sync()
    thursday = cluster.backup()
    till.sell(2, BEER)
    till.sync()
    friday = cluster.backup()
    sale = till.sell(3, BEER)["sale"]
    sync(till, desk)
    desk.ask("refund", sale=sale)
    desk.sync().close()
    if not CONTROL:
        cluster.go_back(thursday)
        till.sync()
    cluster.restore(friday)
    expect_no_refund_alone(cluster, desk.open(), sale)


@mark.fixed("rollcall-3")
def test_a_token_that_the_first_release_made_is_on_the_roll():
    """Its directory has no `ids`, but `names` and `tags` list the token."""
    cluster = Cluster(binary=V34 if CONTROL else OLD)
    desk, backup = cluster.device("member", "desk"), cluster.backup()
    till = cluster.device("member", "till")
    sale = till.sell(1, BEER)["sale"]
    assert till.syncs()
    till.close()
    until(lambda: desk.order(sale))
    desk.ask("refund", sale=sale)
    assert desk.syncs()
    desk.close()
    cluster.binary = NEW
    cluster.restore(backup)
    expect_no_refund_alone(cluster, update(desk), sale)


@mark.fixed("rollcall-4")
def test_a_till_that_was_moved_just_before_the_backup_needs_no_flag():
    """It is moved in the evening, the backup runs at night, and it is switched on in the morning."""
    cluster = Cluster(south=[1, 2, 3])
    till = cluster.device("till")
    till.sell(1, BEER)
    run(NEW, "move", "--data", till.sync().close().folder, "--token", cluster.token("moved", "till", "south")).must()
    if CONTROL:
        till.open().sync()
        time.sleep(3)  # Its former self says that it has moved.
        till.close()
    backup = cluster.backup()
    till.open().sync()
    till.close()
    for former in till.folder.glob("former-*"):  # As for lack of room.
        shutil.rmtree(former)
    till.open()
    cluster.restore(backup)
    expect(ends_by_itself(cluster), f"every device is back, and the recovery waits for {missing(cluster)}")


@mark.fixed("rollcall-5")
@mark.parametrize("count", [64, 300])
def test_retries_of_old_changes_to_stock_hide_no_lost_one(count):
    cluster = Cluster()
    office, till = cluster.office(shirt=5), cluster.device("till")
    deliveries = [{"op": "add_stock", "items": [{"item": "shirt", "count": 1}], "key": f"note-{number}"} for number in range(count)]
    assert office.pipeline(deliveries) == [{}] * count
    office.sync()
    backup = cluster.backup()
    office.create("camping", 3)
    till.sell(1, line("camping"))
    till.sync()
    if not CONTROL:
        assert office.pipeline(deliveries) == [{}] * count
    cluster.restore(backup)
    if ends_by_itself(cluster):
        answer = office.sync().attempt("stock", item="camping")
        expect(answer.get("items"), f"with no flag, the item is gone: {answer}. Alarms: {cluster.alarms()}")


@mark.fixed("rollcall-5")
def test_many_keyed_changes_to_stock_that_the_backup_has_need_no_flag():
    cluster = Cluster()
    office = cluster.office(shirt=5)
    for number in range(150):
        office.ask("add_stock", items=[{"item": "shirt", "count": 1}], key=f"note-{number}")
    time.sleep(10)  # It finds a cut that has those which it no longer lists.
    cluster.restore(cluster.backup())
    expect(ends_by_itself(cluster), f"nothing is lost, and the recovery waits for {missing(cluster)}")


@mark.fixed("rollcall-6")
@mark.parametrize("app", [V34, OLD], ids=["34", "33"])
def test_a_till_that_was_only_updated_after_the_backup_needs_no_flag(app):
    cluster = Cluster.for_old_apps()
    till = cluster.device("till", binary=app)
    cluster.update()
    backup = cluster.backup()
    till.sell(1, BEER)
    update(till).sync()
    cluster.restore(backup)
    expect(ends_by_itself(cluster), f"nothing is lost, and the recovery waits for {missing(cluster)}")


@mark.fixed("rollcall-6")
def test_updating_a_till_of_the_first_release_that_was_put_back_does_not_make_it_whole():
    cluster = Cluster.for_old_apps()
    till, desk = cluster.device("till", binary=V34 if CONTROL else OLD), cluster.device("supervisor")
    shutil.copytree(till.close().folder, "copy")
    backup = cluster.backup()
    sale = till.open().sell(1, BEER)["sale"]
    assert till.syncs()
    until(lambda: desk.order(sale))
    desk.ask("refund", sale=sale)
    desk.sync()
    shutil.rmtree(till.close().folder)
    shutil.copytree("copy", till.folder)
    assert till.open().heard("ready", restored=True) and till.syncs()
    update(till).sync()
    cluster.restore(backup)
    expect_no_refund_alone(cluster, desk, sale)


@mark.fixed("rollcall-7")
def test_a_doubt_about_stock_does_not_wait_for_a_till_that_was_revoked_before():
    cluster = Cluster()
    office, till, retired = cluster.office(shirt=5), cluster.device("till"), cluster.device("gate" if CONTROL else "till", "retired")
    cluster.must("cluster", "revoke", retired.close().id)
    sync(office, till)
    cluster.kill()
    for server in cluster.servers.values():
        shutil.copytree(server.data, f"{server.data}.old")
    cluster.restart()
    till.sell(1, BEER)
    sync(till, office)
    cluster.kill()
    for server in cluster.servers.values():
        shutil.rmtree(server.data)
        shutil.move(f"{server.data}.old", server.data)
    cluster.restart()
    cluster.until_history_is("lost")
    expect(eventually(lambda: not cluster.recovery()["unheard"], 30, 1), "the operator is told to wait for a till that was revoked")
    cluster.end_doubt(till, office)
    sync(till, office)
    sells = eventually(lambda: result(till.offer(2, line("shirt"), wait_ms=3000)) == "confirmed", 20, 1)
    expect(sells, f"every device in use is back, and all stock waits for {cluster.recovery()['unheard']}")


@mark.fixed("rollcall-8")
def test_updating_an_office_during_the_recovery_hides_no_lost_item():
    """`cluster recovery` says "Update the app", and the new library then vouches for what the old one never noted."""
    cluster = Cluster(binary=V35)
    office, till = cluster.device("operator", "office", binary=V34), cluster.device("till")
    backup = cluster.backup()
    office.create("camping", 3)
    till.sell(1, line("camping"))
    till.sync()
    cluster.restore(backup)
    until(lambda: ("office", "old_library") in missing(cluster))
    cluster.update()
    if not CONTROL:
        update(office)
    if ends_by_itself(cluster):
        answer = office.sync().attempt("stock", item="camping")
        expect(answer.get("items"), f"with no flag, the item is gone: {answer}. Alarms: {cluster.alarms()}")
    else:
        expect_to_wait_for(cluster, "office")


@mark.fixed("rollcall-9")
def test_an_import_that_changed_nothing_needs_no_flag():
    cluster, catalog = Cluster(), "scope,item,stock\nnorth,camping,10\n"
    cluster.device("till")
    cluster.load(catalog).must()
    backup = cluster.backup()
    if not CONTROL:
        cluster.load(catalog).must()
    cluster.restore(backup)
    expect(ends_by_itself(cluster), f"nothing is lost, and the recovery waits for {missing(cluster)}")


@mark.fixed("rollcall-9")
def test_an_import_that_adds_one_item_to_a_catalog_is_named():
    cluster, catalog = Cluster(), "scope,item,stock\nnorth,camping,10\n"
    cluster.load(catalog).must()
    backup = cluster.backup()
    cluster.load(catalog + "north,parking,10\n").must()
    cluster.restore(backup)
    expect(any(reason == "lost_change" for _, reason in missing(cluster)), "an item is lost, and nothing names its import")


@mark.fixed("rollcall-10")
def test_going_back_into_a_recovery_accuses_no_till_that_never_made_an_edit():
    cluster = Cluster.at_format_35()
    till = cluster.device("till").close()
    cluster.restore_at_format_35(cluster.backup())
    midway = cluster.backup()
    till.open().sync()
    (cluster.restore if CONTROL else cluster.go_back)(midway)
    expect(ends_by_itself(cluster), f"the recovery waits for {missing(cluster)}")


@mark.fixed("rollcall-11")
def test_lost_changes_that_begin_alike_are_each_named():
    cluster = Cluster()
    desk, keys = cluster.device("member"), [f"permit/{'x' * (1 if CONTROL else 64)}/{end}" for end in "ab"]
    for key in keys:
        desk.put(key)
    desk.sync()
    backup = cluster.backup()
    for key in keys:
        cluster.must("cluster", "remove-row", "north", key, "--accept-losing-edits")
    cluster.restore(backup)
    named = [subject for subject, reason in missing(cluster) if reason == "lost_change"]
    expect(len(named) == 2, f"two removals are lost, and the recovery names {named}")


@mark.bug("rollcall-12")
@mark.parametrize("use", ["never used", "gave addresses"])
def test_a_token_that_enrolled_nobody_needs_no_flag(use):
    cluster = Cluster()
    till = cluster.device("till")
    if not CONTROL:
        token = cluster.token("spare", "till")
        if use == "gave addresses":
            till.close().open("--token", token).sync()
    cluster.restore(cluster.backup())
    expect(ends_by_itself(cluster), f"every device is back, and the recovery waits for {missing(cluster)}")


@mark.fixed("rollcall-13")
def test_a_till_that_went_back_under_an_earlier_library_is_not_whole_for_a_later_backup():
    cluster = Cluster(binary=V35)
    till, desk = cluster.device("till", binary=NEW if CONTROL else V34), cluster.device("supervisor")
    thursday, friday = cluster.backup(), cluster.backup()
    sale = till.sell(1, BEER)["sale"]
    sync(till, desk)
    desk.ask("refund", sale=sale)
    desk.sync().close()
    cluster.go_back(thursday)
    update(till.sync()).sync()
    cluster.install()
    cluster.restore(friday)
    expect_no_refund_alone(cluster, desk.update(), sale)


def lose_a_till_that_was_let_in_after_the_backup(verb):
    """The backup has its sale in quarantine, and a desk has refunded that. The control backs up once the sale is merged."""
    cluster = Cluster()
    till, desk = cluster.device("till").offline(), cluster.device("supervisor")
    sale = till.sell(1, BEER)["sale"]
    cluster.must("cluster", "revoke", till.id)
    cluster.device("member").sync()  # Every host now knows.
    till.online()
    until(lambda: "1 groups" in cluster.must("cluster", "quarantine"), 1)
    backup = cluster.backup()
    cluster.must("cluster", verb, till.id)
    until(lambda: desk.sync().order(sale))
    backup = cluster.backup() if CONTROL else backup
    till.close()
    desk.ask("refund", sale=sale)
    desk.sync()
    cluster.restore(backup)
    until(lambda: ("supervisor", "absent") not in missing(cluster))
    return cluster, till, desk, sale


@mark.fixed("rollcall-14")
def test_giving_up_a_till_keeps_what_was_accepted_of_it():
    cluster, _, desk, sale = lose_a_till_that_was_let_in_after_the_backup("accept")
    cluster.recovery("--accept-losing-edits")
    expect("broken" not in desk.sync().books()[sale]["order"], "a refund shows without its sale, which the backup has")


@mark.fixed("rollcall-14")
def test_a_recovery_says_to_accept_what_a_reinstated_till_has_in_quarantine():
    cluster, till, desk, sale = lose_a_till_that_was_let_in_after_the_backup("reinstate")
    if missing(cluster) & {("till", "barred"), ("till", "quarantined")}:
        cluster.must("cluster", "accept", till.id)
    cluster.recovery("--accept-losing-edits")
    expect("broken" not in desk.sync().books()[sale]["order"], "by the list's advice, a refund shows without its sale")
