"""Backups and exports, while a give-up waits for a till."""

from pathlib import Path

from cases.rig import CONTROL, eventually, expect, seat
from cases.rig.regions import GIVE_UP, REGION_A, SURVIVORS, lose_region, three_regions
from pytest import mark


@mark.fixed("far-9")
@mark.parametrize("words", [("backup", "fri.backup"), ("export", "north", "--orders", "orders.csv")], ids=["backup", "export"])
def test_no_file_passes_for_whole_while_a_lost_regions_tills_are_awaited(words: tuple[str, ...]) -> None:
    cluster, till = three_regions()
    cluster.network.split({*REGION_A, "till"}, SURVIVORS)
    sale = till.sell(1, seat("14C"))["sale"]
    till.sync().offline()
    lose_region(cluster)
    assert "has not called" in cluster.command(*GIVE_UP).said
    if CONTROL:
        assert till.online().syncs()
    worked, said = cluster.command(*words)
    if not worked or "SHORT" in said:
        return
    if words[0] == "export":
        expect(sale in Path("orders.csv").read_text(encoding="utf-8"), "an export that has no flag lacks a sale with a receipt")
    else:
        till.kill()
        for number in REGION_A:
            del cluster.servers[number]
        cluster.restore("fri.backup")
        cluster.recovery("--accept-losing-edits")
        expect(eventually(lambda: sale in cluster.confirmed(), 10, 1), "a backup that is called whole lacks a sale with a receipt")
