"""Promises about backups, restores, splits and roles, each with one quick check."""

import os
import shutil
from pathlib import Path

from pytest import mark, raises

from cases.rig import (
    BEER,
    CONTROL,
    ENTRY,
    FRIDAY,
    OLD,
    V34,
    Cluster,
    Device,
    Refused,
    eventually,
    expect,
    line,
    result,
    seat,
    sync,
    until,
)
from cases.rig.processes import CLEANUP, shifted_clock


def test_a_site_with_its_own_hosts_sells_with_no_uplink_after_they_restart():
    cluster = Cluster(is_proxied=True, north=[4, 5, 6])
    cluster.office(arena=["14C"])
    till, gate = cluster.device("till"), cluster.gate()
    cluster.network.split({1, 2, 3}, {4, 5, 6, "till", "gate"})
    cluster.kill(4, 5, 6)
    cluster.start(4, 5, 6)
    ticket = eventually(lambda: "codes" in (answer := till.offer(1, seat("14C"), codes=True)) and answer, 120)
    expect(ticket and eventually(lambda: till.has_receipt(ticket["group"]), 120), "the site sells nothing, or gives no receipt")
    expect(eventually(lambda: gate.attempt("ticket", sale=ticket["sale"]).get("ticket"), 120), "the sale never reaches the gate")


def test_partial_backups_spare_a_whole_one_and_restore_both_sides_sales():
    cluster = Cluster(is_proxied=True, south=[4, 5, 6], regions="aaabbb")
    tills = [cluster.device("till", home, home) for home in ("north", "south")]
    whole = Path(cluster.backup())
    before = whole.read_bytes()
    cluster.split({1, 2, 3, "north"}, {4, 5, 6, "south"})
    sales = [till.sell(1, BEER)["sale"] for till in tills]
    for till in tills:
        assert till.syncs()
        till.kill()
    cluster.command("backup", whole, "--partial", "--side-of", 1)
    expect(whole.read_bytes() == before, "a partial backup replaces a whole one")
    for side in (1, 4):
        expect("PARTIAL" in cluster.must("backup", f"side-{side}", "--partial", "--side-of", side), "a partial backup passes for whole")
    cluster.network.split()
    cluster.restore("side-1", "side-4")
    cluster.recovery("--accept-losing-edits")
    desk = cluster.device("supervisor")
    expect(eventually(lambda: all(desk.order(sale).get("state") == "confirmed" for sale in sales), 60), "a received sale is lost")


def test_a_backup_has_every_received_sale_or_fails():
    cluster = Cluster()
    till = cluster.device("till")
    cluster.kill(3)
    receipt = till.sell(1, BEER)
    until(lambda: till.has_receipt(receipt["group"]))
    till.kill()
    cluster.kill(1, 2)
    cluster.start(3)
    expect(not cluster.command("backup", "lacking.backup").worked, "a backup succeeds without the servers that have the sale")
    cluster.restart(1, 2)
    cluster.restore(cluster.backup())
    cluster.recovery("--accept-losing-edits")
    expect(cluster.confirmed() == {receipt["sale"]}, "the backup lacks a received sale")


def test_a_trial_restore_changes_nothing():
    cluster = Cluster()
    office, till = cluster.office(arena=["14C", "14D"]), cluster.device("till")
    till.hold("arena", seats=["14C"])
    cluster.must("restore", cluster.backup(), "--into", "spare")
    sync(till, office)
    expect(till.held("arena") == 1 and not office.ask("stock", item="arena")["items"][0]["frozen"], "a right is gone, or stock is frozen")
    expect(result(till.offer(1, seat("14D"))) == "confirmed", "a free seat does not sell")


def test_a_restore_keeps_a_revocation_and_releases_no_seat_of_a_sale_in_quarantine():
    cluster = Cluster()
    office, till = cluster.office(arena=["14C", "14D"]), cluster.device("till")
    till.hold("arena", seats=["14C"])
    receipt = till.sync().offline().sell(1, seat("14C"))
    backup = cluster.backup()
    cluster.must("cluster", "revoke", till.id)
    cluster.restore(backup)
    cluster.recovery("--accept-losing-edits")
    until(lambda: till.online().has_receipt(receipt["group"]))
    expect(eventually(lambda: till.status("barred") == "revoked", 60), "the revocation is lost")
    cluster.command("release-frozen", "--accept-selling-twice")
    expect(office.sync().ask("stock", item="arena")["items"][0]["free"] == 0, "seats are released while a sale is in quarantine")
    cluster.must("cluster", "accept", till.id)
    until(lambda: cluster.command("release-frozen", "--accept-selling-twice").worked, 1)
    office.sell(2, seat("14D"))
    expect(result(office.offer(3, seat("14C"))) != "confirmed", "the seat is sold twice")


def test_a_lost_tills_seat_is_released_only_with_the_flag_and_its_second_sale_raises_an_alarm():
    cluster = Cluster()
    office, till = cluster.office(arena=["14C"]), cluster.device("till")
    till.hold("arena", seats=["14C"])
    first = till.sync().offline().sell(1, seat("14C"))["sale"]
    cluster.must("cluster", "revoke", till.id)
    cluster.command("cluster", "release", till.id)
    expect(result(office.sync().offer(2, seat("14C"), wait_ms=1000)) != "confirmed", "the seat is released with no flag")
    cluster.must("cluster", "release", till.id, "--accept-selling-twice")
    second = until(lambda: office.offer(2, seat("14C")).get("group") and office.order("north/fri/main/2"))["sale"]
    cluster.must("cluster", "reinstate", till.id, "--accept-selling-twice")
    sync(till.online(), office)
    expect(cluster.confirmed() == {first, second}, "one of the sales is lost")
    expect(eventually(lambda: any(alarm["kind"] == "double_spend" for alarm in cluster.alarms()), 120, 1), "no alarm is raised")


def test_a_restore_books_sealed_sales_and_unsealed_ones_only_up_to_their_roles_limit():
    cluster = Cluster.for_old_apps(roles='[role.kiosk]\nread = ["*:"]\nwrite = ["@home:"]\nsell = ["@home:"]\nunits_max = 4\n')
    office = cluster.office(sealed=100, unsealed=100)
    tills = {"sealed": cluster.device("kiosk", "new"), "unsealed": cluster.device("kiosk", "old", binary=OLD)}
    backup = cluster.backup()
    for item, till in tills.items():
        for number in range(3):
            until(lambda: result(till.offer(f"{item}-{number}", line(item, count=2))) == "confirmed")  # noqa: B023
            assert till.syncs()
    cluster.restore(backup)
    tills["unsealed"].update()
    cluster.accept_losses()

    def sold():
        return {report["item"]: report["sold"] for report in office.sync().ask("stock")["items"]}

    expect(eventually(lambda: "1 groups" in cluster.command("cluster", "quarantine").said, 60, 1), "no sale waits in quarantine")
    eventually(lambda: sold() == {"sealed": 6, "unsealed": 4}, 60)
    expect(sold() == {"sealed": 6, "unsealed": 4}, str(sold()))


def test_a_till_loses_nothing_when_every_server_goes_back_to_before_the_raise():
    cluster = Cluster(binary=V34)
    till = cluster.device("till")
    cluster.kill()
    for number, server in cluster.servers.items():
        shutil.copytree(server.data, f"copy-{number}")
    cluster.raise_format()
    sales = {till.update().sync().sell(1, BEER)["sale"]}
    till.sync()
    cluster.kill()
    sales.add(till.sell(2, BEER)["sale"])
    for number, server in cluster.servers.items():
        shutil.rmtree(server.data)
        shutil.copytree(f"copy-{number}", server.data)
    cluster.raise_format()
    until(lambda: cluster.command("cluster", "recovery", "--accept-selling-twice").worked and till.syncs(3))
    expect(till.syncs() and cluster.confirmed() == sales, "a saved sale is missing")


def test_stock_that_is_spent_with_no_order_raises_an_alarm():
    cluster = Cluster()
    cluster.office(cap=5)
    till = cluster.device("till")
    assert result(till.ask("spend", needs=[{"item": "cap"}], edits=[], wait_ms=30_000)) == "confirmed"
    till.sync()
    expect(eventually(lambda: any(alarm["kind"] == "stock_without_order" for alarm in cluster.alarms()), 120, 1), "no alarm is raised")


def test_quarantine_shows_what_each_group_would_do():
    cluster = Cluster()
    till = cluster.device("member").sync().offline()
    sale = till.sell(1, BEER)["sale"]
    group = till.put("locker/12")
    cluster.must("cluster", "revoke", till.id)
    cluster.device("till").sync()  # Every host now knows.
    until(lambda: till.online().has_receipt(group))
    said = cluster.must("cluster", "quarantine", till.id)
    expect(all(word in said for word in (sale, "beer", "locker/12")), said)


def test_an_expired_till_delivers_its_outbox():
    cluster = Cluster()
    till = cluster.device("till").sync().offline()
    receipt = till.sell(1, BEER)
    for server in cluster.servers.values():
        server.command[:0] = shifted_clock("+600d")
    cluster.restart()
    until(lambda: till.online().status("barred") == "expired")
    expect(eventually(lambda: till.has_receipt(receipt["group"]), 120), "the sale gets no receipt")
    till.kill()
    for server in cluster.servers.values():
        del server.command[:len(shifted_clock("+600d"))]
    cluster.restart()
    expect(eventually(lambda: cluster.confirmed() == {receipt["sale"]}, 60, 1), "the sale is not in the books")


def test_a_token_makes_one_device():
    token = Cluster().token("till", "till")
    shutil.rmtree(Device("first").open("--token", token).sync().close().folder)
    with raises(Refused, match="token"):
        Device("second").open("--token", token)


def test_a_device_does_only_what_its_role_allows():
    cluster = Cluster()
    office, seller, till, gate = cluster.office(cap=5), cluster.device("till", "seller"), cluster.device("till"), cluster.gate()
    sale = seller.sell(1, ENTRY)["sale"]
    sync(seller, till, gate, office)
    before = office.books()
    [row] = office.ask("fetch", prefixes=["order/"])["rows"]
    answers = [
        till.attempt("refund", sale=sale),
        till.attempt("commit", edits=[{"remove": row["key"]}]),
        till.attempt("add_stock", items=[{"item": "cap", "count": 1}]),
        gate.attempt("order", sale=sale),
        gate.offer(2, line("cap")),
    ]
    expect(all("error" in answer or answer.get("outcome") == "refused" for answer in answers), str(answers))
    sync(till, gate, office)
    expect(before and office.books() == before and office.ask("stock", item="cap")["items"][0]["free"] == 5, "the books have changed")


def test_a_group_at_each_stated_size_is_stored_and_a_larger_one_leaves_no_trace():
    cluster = Cluster()
    writer, reader = cluster.device("member", "writer"), cluster.device("member", "reader")

    def groups(prefix, excess):
        yield [{"set": prefix.ljust(512 + excess, "k"), "value": "x"}]
        yield [{"set": f"{prefix}small", "value": "x"}, {"set": f"{prefix}large", "value": "x" * (128 * 1024 + excess)}]
        yield [{"set": f"{prefix}{number}", "value": "x"} for number in range(1024 + excess)]

    expect(all("group" in writer.attempt("commit", edits=edits) for edits in groups("at/", 0)), "a group at a limit is refused")
    expect(all("error" in writer.attempt("commit", edits=edits) for edits in groups("past/", 1)), "a group past a limit is taken")
    sync(writer, reader)
    rows = {row["key"]: row["value"] for row in reader.ask("fetch", prefixes=["at/", "past/"])["rows"]}
    expect(rows == {edit["set"]: edit["value"] for edits in groups("at/", 0) for edit in edits}, "the rows differ from what was taken")


def exposed_files(path):
    if not path.stat().st_mode & 0o077:
        return []
    return [file for child in path.iterdir() for file in exposed_files(child)] if path.is_dir() else [path.name]


def test_only_their_owner_can_read_the_files_that_have_sales():
    cluster = Cluster()
    till = cluster.device("till")
    till.sell(1, BEER)
    till.sync().close()
    backup = cluster.backup()
    cluster.must("export", "north", "--orders", "orders.csv")
    cluster.must("archive", "fri.archive", *FRIDAY)
    cluster.kill()
    folders = [path for path in cluster.servers[1].data.iterdir() if path.is_dir()]
    assert folders
    for path in map(Path, (till.folder, *folders, backup, "orders.csv", "fri.archive")):
        expect(not (exposed := exposed_files(path)), f"others can read {exposed}")


@mark.fixed("model-2")
def test_only_its_owner_can_read_any_file_of_a_server():
    CLEANUP.callback(os.umask, os.umask(0o077 if CONTROL else 0o022))
    cluster = Cluster()
    cluster.kill()
    expect(not (exposed := exposed_files(cluster.servers[1].data)), f"others can read {exposed}")
