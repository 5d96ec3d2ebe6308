"""A region has been given up with no flag, and the cluster still waits for a till that has a receipt from its last moments."""

import json
from pathlib import Path

from cases.rig import BEER, CONTROL, Cluster, Device, expect, until
from pytest import mark

SURVIVORS = range(4, 10)
GIVE_UP = ("cluster", "give-up-region", "a")


def give_up_with_a_till_away() -> tuple[Cluster, Device, str]:
    cluster = Cluster(is_proxied=True, tour=[1, 4, 7], south=[4, 5, 6], west=[7, 8, 9], regions="aaabbbccc")
    till = cluster.device("till")
    cluster.network.split({1, 2, 3, till.name}, SURVIVORS)
    sale = till.sell(1, BEER)
    until(lambda: till.has_receipt(sale["group"]))
    till.sync().offline()
    cluster.kill(1, 2, 3)
    cluster.network.split()
    until(lambda: "tour" in cluster.leaders(*SURVIVORS))
    until(lambda: "north/till" in cluster.command(*GIVE_UP).said)
    if CONTROL:
        assert till.online().syncs()
        until(lambda: cluster.command(*GIVE_UP).worked)
    return cluster, till, str(sale["sale"])


@mark.fixed("shop-2")
def test_an_export_during_the_roll_call_has_every_receipt_or_fails() -> None:
    cluster, _, sale = give_up_with_a_till_away()
    if cluster.command("export", "north", "--orders", "orders.jsonl").worked:
        exported = {json.loads(text)["sale"] for text in Path("orders.jsonl").read_text().splitlines()}
        expect(sale in exported, "an export with no flag lacks a sale that had a receipt, and says nothing")


@mark.fixed("shop-2")
def test_a_backup_during_the_roll_call_has_every_receipt_or_says_that_it_is_short() -> None:
    cluster, till, sale = give_up_with_a_till_away()
    worked, said = cluster.command("backup", "tour.backup")
    if worked and "short" not in said.lower():
        till.kill()
        for number in (1, 2, 3):
            del cluster.servers[number]
        cluster.restore("tour.backup")
        cluster.recovery("--accept-losing-edits")
        expect(sale in until(lambda: [cluster.confirmed()])[0], "a backup that passes for whole lacks a sale that had a receipt")
