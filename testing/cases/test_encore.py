"""Steps that failed or were repeated, and what they leave behind."""

import shutil
import time

from pytest import mark

from cases.rig import CONTROL, ENTRY, NEW, Cluster, Device, expect, line, result, run, sync, until


@mark.fixed("encore-1")
def test_a_gateways_key_adds_stock_once_although_a_wrong_backup_was_restored_first():
    """The control sends no repeat while the wrong backup is in use."""
    cluster = Cluster()
    office, gateway = cluster.office(), cluster.gateway("operator")
    wrong = cluster.backup()
    office.create("shirt", 10)

    def deliver():
        return gateway.call("/v1/stock/additions", {"items": [{"item": "shirt", "count": 5}]}, "note-17")[0]

    def restore(backup):
        gateway.stop()
        cluster.restore(backup)
        assert office.delivers()
        cluster.command("cluster", "recovery", "--accept-losing-edits")
        gateway.start()

    assert deliver() == 200
    right = cluster.backup()
    restore(wrong)
    until(lambda: CONTROL or deliver() != 503, 1)
    restore(right)
    until(lambda: deliver() == 200, 1)
    cluster.must("release-frozen", "--accept-selling-twice")
    expect(result(office.sync().offer(1, line("shirt", count=20))) != "confirmed", "there are 10 + 5 shirts, and 20 are sold")


@mark.fixed("encore-2")
def test_a_move_that_is_refused_does_not_make_a_stolen_desks_reprint_outlast_its_revocation():
    """The token is one that a gate has used up."""
    cluster = Cluster()
    till, desk, gate = cluster.device("till"), cluster.device("supervisor"), cluster.gate()
    spent = cluster.token("spare", "gate")
    Device("spare").open("--token", spent).sync()
    receipt = till.sell(1, ENTRY, codes=True)
    sync(till, desk)
    reprint = desk.ask("codes", sale=receipt["sale"])
    if not CONTROL:
        assert not run(NEW, "move", "--data", desk.close().folder, "--token", spent).worked
    cluster.must("cluster", "revoke", desk.id)
    time.sleep(2)  # Every server tells its devices.
    thief, buyer = gate.sync().scan(reprint), gate.scan(receipt)
    expect(thief != "admitted", f"the desk never moved, and its reprint is {thief}. The buyer's own code is {buyer}")


@mark.fixed("encore-3")
def test_two_dead_servers_let_no_stocked_item_sell_as_unlimited():
    """The role may not read stock. Every seam keeps its majority. In the control only one server dies."""
    cluster = Cluster(spares=[4, 5], roles='[role.bar]\nread = ["*:"]\nwrite = ["@home:"]\nsell = ["@home:"]\n')
    office, bar = cluster.office(hat=5), cluster.device("bar")
    cluster.kill(*([3] if CONTROL else [3, 5]))
    time.sleep(8)  # The others give them up.
    office.sell(1, line("hat"))
    assert bar.syncs()
    answer = result(bar.offer(2, line("hat", count=20, unlimited=True)))
    expect(answer != "confirmed", "a till whose seam answers has sold 20 of 5 hats")


@mark.fixed("encore-4")
def test_a_gateway_confirms_no_withdrawal_that_lost_history_took():
    cluster = Cluster()
    office, gateway = cluster.office(shirt=10), cluster.gateway("operator")

    def withdraw(key):
        return gateway.call("/v1/stock/withdrawals", {"item": "shirt", "count": 6}, key)[0]

    cluster.kill()
    for server in cluster.servers.values():
        shutil.copytree(server.data, f"{server.data}.old")
    cluster.restart()
    until(lambda: withdraw("note-17") == 200, 1)
    office.sync()
    cluster.kill()
    for server in cluster.servers.values():
        shutil.rmtree(server.data)
        shutil.move(f"{server.data}.old", server.data)
    cluster.restart()
    cluster.end_doubt(office)
    assert office.syncs()
    until(gateway.is_ready)
    until(lambda: withdraw("note-18" if CONTROL else "note-17") == 200, 1)
    stock = office.sync().ask("stock", item="shirt")["items"][0]["stock"]
    expect(stock == 4, f"the gateway says again that it withdrew 6 of 10 shirts, and {stock} are on sale")
