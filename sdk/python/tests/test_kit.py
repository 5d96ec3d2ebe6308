"""Tests as an app would write them, each with a cluster of its own."""

import time
from dataclasses import dataclass

import pytest

from seamline import errors, json_of
from seamline.testing import Cluster


@dataclass
class Job:
    state: str
    parts: int = 0


def test_the_later_write_wins_though_it_was_made_offline() -> None:
    with Cluster() as cluster:
        office, van = cluster.device("office", "north"), cluster.device("van", "north")
        office.watch("north", "job/")

        van.set_offline(True)
        office.transact(lambda tx: tx.put_json("north", "job/7", Job("open")))
        office.transact(lambda tx: tx.put_greatest("north", "job/priority", "9"))
        time.sleep(0.002)
        van.transact(lambda tx: tx.put_json("north", "job/7", {"state": "done", "newer_field": True}))
        van.transact(lambda tx: tx.put_greatest("north", "job/priority", "1"))
        cluster.sync(office)
        assert office.read(lambda view: view.get_json("north", "job/7", Job)) == Job("open")

        van.set_offline(False)
        cluster.sync(van, office)
        assert office.read(lambda view: view.get_json("north", "job/7", Job)) == Job("done")
        assert [json_of(entry) for entry in office.fetch("north", keys=["job/priority"]).entries] == [9]
        with pytest.raises(errors.InvalidArgument, match="job/priority"):
            office.read(lambda view: view.get_json("north", "job/priority", Job))


def test_a_cluster_has_one_server_only_if_its_test_accepts_that() -> None:
    with pytest.raises(RuntimeError):
        Cluster(servers=1)
    with Cluster(servers=1, accept_one_disk=True) as cluster:
        cluster.device("till", "north")


def test_a_delivery_that_is_booked_twice_is_added_once() -> None:
    with Cluster() as cluster:
        office = cluster.device("office", "north", "operator")
        office.create_item("north", "valve", stock=1)
        for _ in range(2):
            office.add_stock("north", "valve", stock=100, key="note-17")
        report = office.item_report("north", "valve")
        assert report is not None and report.stock == 101
