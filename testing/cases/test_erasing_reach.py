"""How far an erasure reaches: to all that was written of its sale before it, wherever that is, and to nothing else."""

import re
import time

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, FRIDAY, V35, Cluster, eventually, expect, seat, sync, until
from cases.rig.disks import files_with, noise

ADA = "ada.lovelace@example.com"
BUYER = {"email": ADA}
ERASE_HER = ("erase", "--matching", f"email={ADA}")


def quarantine(cluster, till, groups):
    cluster.must("cluster", "revoke", till.id)
    cluster.device("member").sync()
    till.online()
    until(lambda: f"{groups} groups" in cluster.must("cluster", "quarantine"), 1)
    till.kill()


def holders(cluster, text):
    return [file for server in cluster.servers.values() for file in files_with(text, server.data)]


@mark.fixed("design-9")
def test_an_erasure_takes_what_an_offline_desk_had_written_also_after_a_restore_and_spares_what_is_written_later():
    cluster = Cluster()
    till, desk = cluster.device("supervisor", "till"), cluster.device("supervisor")
    sale = till.sell(1, {**ENTRY, "count": 2}, customer=BUYER)["sale"]
    desk.ask("watch_orders", day="fri")
    sync(till, desk)
    backup = cluster.backup()
    desk.offline().ask("transfer", sale=sale, places=[1], to={"name": f"son of {ADA}"})
    desk.ask("note", sale=sale, text=f"ring {ADA}")
    cluster.must("erase", sale)
    till.ask("note", sale=sale, text="resold at the door")
    till.ask("transfer", sale=sale, places=[2], to={"name": "Babbage"})
    till.sync()
    cluster.restore(backup)
    sync(till, desk.online())
    expect(eventually(lambda: ADA not in str(cluster.export()) and not files_with(ADA, desk.folder), 60, 1), "the desk brought her back")
    orders = str(cluster.export())
    expect("resold at the door" in orders and "Babbage" in orders, f"what was written afterwards is gone: {orders}")
    expect(not cluster.alarms(), "somebody is accused")


@mark.fixed("design-9")
def test_an_app_is_not_told_that_it_has_erased_an_archived_sale():
    cluster = Cluster()
    desk = cluster.device("supervisor")
    sale = desk.sell(1, BEER, customer=BUYER)["sale"]
    desk.sync()
    cluster.must("archive", "fri.archive", *FRIDAY)
    desk.ask("note", sale=sale, text="asked to be forgotten")
    expect("error" in desk.sync().attempt("erase", sale=sale), "the archive still has the buyer")


@mark.fixed("restore-10")
def test_repeating_an_archive_blanks_whom_an_offline_app_had_erased():
    cluster = Cluster()
    desk = cluster.device("supervisor")
    desk.ask("watch_orders", day="fri")
    sale = desk.sell(1, BEER, customer=BUYER)["sale"]
    desk.sync().offline().ask("erase", sale=sale)
    cluster.must("archive", "fri.archive", *FRIDAY)
    desk.online().sync()
    cluster.must("archive", "fri.archive", *FRIDAY)
    expect(ADA not in str(cluster.export(archive="fri.archive")), "the archive still has the buyer")


@mark.fixed("runbook-2")
def test_a_name_that_fits_an_archived_sale_too_erases_nobody_until_that_archive_is_deleted():
    cluster = Cluster()
    one, other = cluster.device("till", "one"), cluster.device("till", "other")
    other.offline().sell(17, BEER, customer={"name": "Babbage"})
    one.sell(17, BEER, customer=BUYER)
    one.sync()
    cluster.must("archive", "fri.archive", *FRIDAY)
    other.online().sync()
    without, given = (cluster.command("erase", "north/fri/main/17", *more) for more in ([], ["--archive", "fri.archive"]))
    expect(not without.worked and not given.worked, "an ambiguous name was taken")
    expect("Babbage" in str(cluster.export()) and ADA in str(cluster.export(archive="fri.archive")), "somebody was erased")
    cluster.must("erase", "north/fri/main/17", "--deleted-archive", re.search(r"\(id (.*?)\)", without.said)[1])
    expect("Babbage" not in str(cluster.export()), "the only sale of that name was not erased")


@mark.fixed("runbook-6")
def test_an_erasure_spares_the_discarded_sales_of_other_people():
    cluster = Cluster()
    till = cluster.device("till").offline()
    sale = till.sell(1, BEER, customer={"name": "Babbage"})["sale"]
    till.sell(2, BEER, customer=BUYER)
    quarantine(cluster, till, 2)
    cluster.must("cluster", "discard", till.id, "--accept-losing-edits")
    for _ in range(2):
        cluster.must(*ERASE_HER)
    cluster.must("cluster", "reinstate", till.id, "--accept-selling-twice")
    cluster.command("cluster", "accept", till.id)
    expect(cluster.confirmed() == {sale}, "just the other buyer's sale should be left")


@mark.fixed("design-9")
def test_an_apps_erasure_reaches_a_discarded_note_on_its_sale():
    cluster, text = Cluster(), noise(24)
    desk, till = cluster.device("supervisor"), cluster.device("till")
    sale = desk.sell(1, BEER)["sale"]
    sync(desk, till)
    till.offline().ask("note", sale=sale, text=text)
    quarantine(cluster, till, 1)
    cluster.must("cluster", "discard", till.id, "--accept-losing-edits")
    until(lambda: holders(cluster, text), 1)
    desk.ask("erase", sale=sale)
    expect(eventually(lambda: not holders(cluster, text), 180, 5), f"the note is still in {holders(cluster, text)}")


@mark.fixed("K57")
def test_erasing_by_a_field_clears_the_till_of_a_declined_sale():
    cluster = Cluster()
    cluster.office(arena=["14C"]).sell(1, seat("14C"))
    till = cluster.device("till")
    till.offline().pend(2, seat("14C"), customer=BUYER)
    till.online()
    until(lambda: not till.status("pending"))
    till.sync()
    assert files_with(ADA, till.folder)
    cluster.must(*ERASE_HER)
    expect(eventually(lambda: not files_with(ADA, till.folder), 60, 1), "the till still has the buyer")


@mark.fixed("K57")
def test_a_new_backup_frees_the_logs_that_an_earlier_one_held():
    cluster, name = Cluster(tuning={"checkpoint_interval_ms": 1000}), noise(24)
    till = cluster.device("till")
    cluster.backup()
    sale = till.sell(1, BEER, customer={"name": name})["sale"]
    till.sync()
    assert holders(cluster, name)
    cluster.must("erase", sale)
    cluster.restart(2)
    time.sleep(60)  # As the manual says.
    cluster.backup()
    expect(eventually(lambda: not holders(cluster, name), 120, 2), f"the name is still in {holders(cluster, name)}")


@mark.fixed("K57-revoked")
def test_an_erased_buyer_leaves_a_revoked_till_that_calls():
    cluster = Cluster()
    till = cluster.device("till")
    sale = till.sell(1, BEER, customer=BUYER)["sale"]
    till.sync().offline()
    if not CONTROL:
        cluster.must("cluster", "revoke", till.id)
    cluster.must("erase", sale)
    till.online()
    expect(eventually(lambda: not files_with(ADA, till.folder), 30, 1), "the till still has the buyer")


@mark.bug("K20-upgrade")
def test_an_upgrade_that_arrives_after_the_archive_can_be_refunded():
    cluster = Cluster()
    desk = cluster.device("supervisor")
    desk.ask("watch_orders", day="fri")
    sale = desk.sell(1, ENTRY)["sale"]
    desk.sync().offline().ask("upgrade", sale=sale, to={**ENTRY, "price": 9000})
    if not CONTROL:
        cluster.must("archive", "fri.archive", *FRIDAY)
    refund = desk.online().sync().attempt("refund", sale=sale)
    expect("error" not in refund, str(refund))


@mark.fixed("bearer-1")
def test_an_erasure_reaches_the_last_sale_of_a_till_that_has_gone_back_to_the_last_release() -> None:
    cluster = Cluster.at_format_35()
    till = cluster.device("till")
    sale = till.sell(1, BEER, customer=BUYER)["sale"]
    till.sync().close()
    if not CONTROL:
        till.binary = V35
    till.open().sync()
    assert files_with(ADA, till.folder)

    cluster.must("erase", sale)
    till.sync()
    until(lambda: all(name.startswith("witness.at-") for name in files_with(ADA, till.folder)))
    expect(eventually(lambda: not files_with(ADA, till.folder), 15), "the witness's marker keeps an erased buyer")
