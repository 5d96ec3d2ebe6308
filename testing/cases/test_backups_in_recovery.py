"""A restored cluster still waits for a till, whose sale had a receipt."""

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, until
from pytest import mark


@mark.fixed("class-4")
def test_a_backup_during_a_recovery_has_every_receipt_or_says_that_it_is_short() -> None:
    cluster = Cluster()
    till = cluster.device("till")
    first = cluster.backup()
    sale = till.sell(1, BEER)["sale"]
    till.sync().offline()
    cluster.restore(first)
    assert cluster.recovery()["stage"] == "open"
    if CONTROL:
        assert till.online().syncs()
        until(lambda: cluster.recovery()["stage"] != "open")
    worked, said = cluster.command("backup", "again.backup")
    if worked and "short" not in said.lower():
        till.kill()
        cluster.restore("again.backup")
        cluster.recovery("--accept-losing-edits")
        expect(eventually(lambda: sale in cluster.confirmed(), 10, 1), "a backup that passes for whole lacks a sale that had a receipt")
