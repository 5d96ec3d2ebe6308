"""Upgrades from the earlier releases, and devices that have moved."""

import time
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, NEW, OLD, V34, V35, Cluster, Gateway, Refused, eventually, expect, line, result, run, sync, until
from cases.rig.gateway import receive, send


def sell_and_move(cluster, till):
    sales = {till.sell(number, BEER)["sale"] for number in range(3)}
    assert till.syncs()
    run(NEW, "move", "--data", till.close().folder, "--token", cluster.token("moved", "till", "south")).must()
    assert till.open().syncs()
    return sales


def change_addresses(cluster):
    cluster.kill()
    config = cluster.folder / "cluster.toml"
    config.write_text(config.read_text().replace(":1600", ":1605"))
    cluster.start()
    cluster.wait_until_well()
    cluster.must("cluster", "set-addresses")


def replace_servers(cluster):
    for old, new in (1, 4), (2, 5), (3, 6):
        cluster.must("cluster", "add-server", new, "--address", cluster.address(new), "--no-wait")
        cluster.add(new)
        cluster.wait_until_well()
        cluster.must("cluster", "replace", old, "--with", new)
        cluster.kill(old)
        del cluster.servers[old]


@mark.fixed("rollout-1")
@mark.parametrize("change", [change_addresses, replace_servers])
def test_a_new_token_brings_back_the_sales_from_before_a_move_too(change):
    cluster = Cluster(south=[1, 2, 3])
    till, backup = cluster.device("till"), cluster.backup()
    sales = {till.sell(1, BEER)["sale"]} if CONTROL else sell_and_move(cluster, till)
    till.sync().close()
    change(cluster)
    till.open("--token", cluster.token("hint", "till", till.home)).sync()
    cluster.restore(backup)
    cluster.accept_losses("hint", "till")
    has_synced = till.syncs(60)
    expect(sales <= cluster.confirmed(), f"received sales are lost. `sync` has ended: {has_synced}. Alarms: {cluster.alarms()}")
    expect(has_synced, "`sync` never ends")


@mark.fixed("rollout-2")
def test_lost_stock_that_is_added_again_after_finalize_is_not_oversold():
    """CHANGELOG.md: once finalized, "Add all of it, and not only what is unsold"."""
    cluster = Cluster(binary=V34)
    office, till = cluster.office(), cluster.device("till")
    backup = cluster.backup()
    office.create("shirt", 10)
    till.sell("early", line("shirt", count=4))
    till.sync().offline()
    cluster.restore(backup)
    if not CONTROL:
        sync(till.online(), office)
        time.sleep(2)  # The seam takes word of the late sale.
    cluster.raise_format()
    sync(till.update(), office.update())
    office.create("shirt", 10)
    sold = 4 + [result(till.offer(number, line("shirt"), wait_ms=3000)) for number in range(10)].count("confirmed")
    till.sync()
    expect(sold <= 10, f"{sold} of 10 shirts are sold. Alarms: {cluster.alarms()}")


@mark.fixed("rollout-4")
def test_damage_to_the_edits_from_before_a_move_is_no_silent_loss():
    cluster = Cluster(south=[1, 2, 3])
    till, backup = cluster.device("till"), cluster.backup()
    sales = sell_and_move(cluster, till)
    till.close()
    [database] = till.folder.glob("device.db" if CONTROL else "former-*/device.db")
    with database.open("r+b") as file:
        file.write(b"R")  # One bit of "SQLite".
    said = run(NEW, "salvage", "--data", till.folder).must()
    till.open()
    cluster.restore(backup)
    cluster.accept_losses("till")
    till.sync()
    expect(eventually(lambda: sales <= cluster.confirmed(), 20, 1), f"sales are lost. Alarms: {cluster.alarms()}. Said: {said[:60]}")


@mark.fixed("rollout-5")
@mark.parametrize("app", [V34, OLD], ids=["34", "33"])
def test_a_move_that_fails_leaves_an_earlier_app_its_device(app):
    cluster = Cluster.for_old_apps(south=[1, 2, 3])
    till, token = cluster.device("till", binary=app), cluster.token("moved", "till", "south")
    if not CONTROL:
        cluster.update()
    run(NEW, "move", "--data", cluster.device("till", "other").close().folder, "--token", token).must()
    assert not run(app if CONTROL else NEW, "move", "--data", till.close().folder, "--token", token).worked
    try:
        till.open()
    except Refused as refusal:
        expect(False, f"the app no longer opens: {refusal}")


@mark.fixed("rollout-5")
def test_a_moved_till_whose_app_is_of_format_34_brings_its_sales_back():
    """`move` may instead refuse the folder, or the loss may raise an alarm."""
    cluster = Cluster.for_old_apps(south=[1, 2, 3])
    till, backup = cluster.device("till", binary=NEW if CONTROL else V34), cluster.backup()
    sale = till.sell(1, BEER)["sale"]
    run(NEW, "move", "--data", till.sync().close().folder, "--token", cluster.token("moved", "till", "south"))
    till.update().sync()
    cluster.restore(backup)
    cluster.accept_losses("till", "moved")
    till.sync()
    expect(eventually(lambda: sale in cluster.confirmed() or cluster.alarms(), 20, 1), "a received sale is lost, with no alarm")


@mark.fixed("rollout-6")
def test_a_server_of_format_35_tells_the_truth_during_the_upgrade():
    cluster = Cluster(binary=V35, spares=[4])
    thief = cluster.device("member", "thief")
    cluster.must("cluster", "revoke", "north/thief")
    thief.put("key")
    password = (cluster.folder / "console.password").read_text().strip()

    def alarms():
        return sorted(it["kind"] for it in receive(send(cluster.servers[4].admin, password, "/api/attention"))[1]["alarms"])

    until(lambda: alarms() == ["quarantined_upload"])
    for number in 1, 2, 3:
        cluster.servers[number].command[0] = V35 if CONTROL else NEW
        cluster.restart(number)
    time.sleep(10)  # The console keeps its answers for a while.
    expect(eventually(lambda: alarms() == ["quarantined_upload"], 20, 1), f"every server serves, and the auditor's alarms are {alarms()}")


@mark.fixed("rollout-7")
def test_one_server_that_is_down_holds_up_no_sale_at_a_gateway():
    cluster = Cluster()
    if not CONTROL:
        Gateway(cluster.address(201), cluster.token("other", "gateway", "north"), NEW).stop()
        cluster.must("cluster", "revoke", "other")
        Path("web").rename("other")
    gateway = cluster.gateway()
    cluster.kill(3)
    cluster.kill(2)
    cluster.start(2)
    time.sleep(8)
    until(lambda: cluster.serves(1, 2) and gateway.is_ready())
    waits = []
    for number in range(4):
        began = time.monotonic()
        assert result(gateway.sell(number, BEER, wait_ms=1000)) == "confirmed"
        waits.append(time.monotonic() - began)
    expect(min(waits) < 2, f"every sale of an unlimited line takes at least {min(waits):.1f} s")


@mark.fixed("rollout-8")
def test_after_two_restores_a_backup_replaces_those_that_it_has_all_of():
    replace_an_older_backup(NEW, 2)


@mark.fixed("rollout-8")
def test_after_a_restore_of_format_33_a_backup_replaces_those_that_it_has_all_of():
    replace_an_older_backup(OLD, 1)


def replace_an_older_backup(release, restores):
    cluster = Cluster(binary=NEW if CONTROL else release)
    cluster.must("backup", "monday")
    for _ in range(1 if CONTROL else restores):
        cluster.must("backup", "tuesday")
        cluster.install()
        cluster.restore("tuesday")
    if release == OLD:
        cluster.recovery("--accept-losing-edits")  # Such a backup has no roll, and one that is taken during a recovery is short.
    ran = cluster.command("backup", "monday")
    expect(ran.worked, ran.said)


@mark.fixed("rollout-9")
def test_an_online_supervisor_sells_no_stocked_item_of_another_site_as_unlimited():
    """CHANGELOG.md: "That line is now refused." The shipped role sells `*:`, and reads `$item/` only at home and at the root."""
    cluster = Cluster(south=[1, 2, 3])
    cluster.office("south", box=2)
    desk = cluster.device("member" if CONTROL else "supervisor").sync()
    answer = desk.offer(1, line("box", scope="south", count=5, unlimited=True, admits=True))
    expect(result(answer) != "confirmed", "an online till has confirmed 5 of a stock of 2")
