"""Rights for one run, leases, parked edits and operators' certificates, against a restore, an erasure, a revocation and an upgrade."""

import itertools
import secrets
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, NEW, V35, Cluster, Device, Gateway, eventually, expect, line, result, seat, sync, until
from cases.test_regions import FLAG, GIVE_UP, SURVIVORS, lose_a_sale, three_regions
from cases.test_root_in_a_safe import lock_away

ONE_RUN = ["--tenure", "one-run"]
RELEASE_EARLIER_RUNS = ("cluster", "release", "north/till", "--earlier-runs", FLAG)
SEATS = [f"A{number}" for number in range(1, 8)]


def sellable(till: Device) -> list[str]:
    """Sells each seat that it can. `none_now` is no verdict."""
    def outcome(label: str) -> str:
        said = result(till.offer(f"last-{label}", seat(label)))
        return "" if said == "none_now" else said

    return [label for label in SEATS if until(lambda label=label: outcome(label), 0.5) == "confirmed"]


def files_with(text: str, folder: Path) -> list[Path]:
    def has_it(path: Path) -> bool:
        try:
            return path.is_file() and text.encode() in path.read_bytes()
        except FileNotFoundError:
            return False

    return list(filter(has_it, folder.glob("data-*/state/*")))


def test_the_sales_of_every_run_outlive_a_restore_and_only_unsold_seats_come_back() -> None:
    cluster = Cluster()
    office, till = cluster.office(arena=SEATS), cluster.device("till", options=ONE_RUN)
    till.hold("arena", seats=["A1", "A2"])
    till.sync()
    backup = cluster.backup()
    sales = [till.sell(1, seat("A1"))]
    till.sync().kill()
    till.open().hold("arena", seats=["A3", "A4", "A5"])
    until(lambda: "Released 1 units" in cluster.command(*RELEASE_EARLIER_RUNS).said, 0.5)
    sales.append(till.sell(2, seat("A2")))
    sales.append(till.sync().offline().sell(3, seat("A3")))
    cluster.restore(backup)
    sales.append(till.sell(4, seat("A4")))
    till.kill()
    till.open()
    cluster.accept_losses()
    sync(till, office)
    expect(cluster.confirmed() == {sale["sale"] for sale in sales}, "an earlier run's sale is lost")
    said = until(lambda: (ran := cluster.command(*RELEASE_EARLIER_RUNS)).worked and ran.said, 0.5)
    expect("Released 0 units" in str(said), "frozen seats are freed")
    until(lambda: cluster.command("release-frozen", FLAG).worked, 0.5)
    expect(sellable(till) == SEATS[4:], "a seat is sold twice, or stays off sale")


def test_an_earlier_runs_seats_are_released_only_after_finalize_and_after_its_quarantined_sale() -> None:
    cluster = Cluster(binary=V35)
    cluster.office(arena=SEATS)
    till = cluster.device("till", options=ONE_RUN, binary=NEW)
    till.hold("arena", seats=["A1", "A2"])
    for binary in (NEW, V35, NEW):
        cluster.upgrade(binary)
    till.sync().offline().sell(1, seat("A1"))
    till.kill()
    expect("finalize" in cluster.command(*RELEASE_EARLIER_RUNS).said, "it is not refused before the upgrade ends")
    cluster.must("cluster", "finalize", "--accept-keeping-out")
    cluster.must("cluster", "revoke", "north/till")
    till.open()
    until(lambda: till.status("barred") and not till.status("unreceived_groups"))
    expect(not cluster.command(*RELEASE_EARLIER_RUNS).worked, "a seat is released whose sale is in quarantine")
    cluster.must("cluster", "reinstate", "north/till")
    until(lambda: cluster.command(*RELEASE_EARLIER_RUNS).worked, 0.2)
    expect(sellable(till) == SEATS[1:], "a seat is sold twice, or stays off sale")


def test_a_gateways_lease_of_sold_out_ends_at_a_restore() -> None:
    cluster, ids = Cluster(), itertools.count()
    cluster.office(mug=1)
    gateway, till = cluster.gateway(), cluster.device("till")
    backup = cluster.backup()
    till.sell(1, line("mug"))
    till.sync().kill()

    def reserve(gateway: Gateway) -> str:
        return result(gateway.call("/v1/reservations", {"sale": f"north/fri/web/{next(ids)}", "lines": [line("mug")]})[1])

    until(lambda: {reserve(gateway) for _ in range(50)} == {"sold_out"})
    cluster.restore(backup)
    cluster.accept_losses("till")
    until(lambda: cluster.command("release-frozen", FLAG).worked, 0.5)
    answers: list[str] = []
    until(lambda: answers.append(reserve(gateway)) or answers[-1] in ("reserved", "sold_out"))
    expect(answers[-1] == "reserved", "a mug that is on sale again is said to be sold out")


def test_a_revoked_tills_parked_sale_stands_and_its_later_one_waits_in_quarantine() -> None:
    cluster, till = three_regions()
    till.hold("arena", seats=["14C", "14D"])
    till.sync()
    cluster.kill(1, 2, 3)
    parked = till.sell(1, seat("14C"))
    until(lambda: till.has_receipt(parked["group"]) and "tour" in cluster.leaders(*SURVIVORS))
    later = till.offline().sell(2, seat("14D"))
    cluster.must("cluster", "revoke", "north/till")
    expect(not cluster.command("cluster", "release", "north/till", FLAG).worked, "a seat is released whose sale is parked")
    cluster.must(*GIVE_UP, FLAG)
    expect(eventually(lambda: cluster.confirmed() == {parked["sale"]}, 120, 1), "a sale with a receipt is lost")
    till.online()
    until(lambda: "14D" in cluster.command("cluster", "quarantine", "north/till").said, 0.5)
    cluster.must("cluster", "accept", "north/till")
    expect(eventually(lambda: cluster.confirmed() == {parked["sale"], later["sale"]}, 120, 1), "the accepted sale is missing")


@mark.fixed("parked-and-erased", race=True)
def test_an_erased_buyer_leaves_the_files_of_servers_that_were_restored_with_the_sale_parked() -> None:
    cluster, till = three_regions()
    name = secrets.token_hex(16)
    if not CONTROL:
        cluster.kill(1, 2, 3)
    sale = till.sell(1, BEER, customer={"name": name})
    until(lambda: till.has_receipt(sale["group"]) and "tour" in cluster.leaders())
    till.kill()
    backup = cluster.backup()
    if not CONTROL:
        cluster.start(1, 2, 3)
    until(lambda: cluster.command("erase", sale["sale"]).worked, 1)
    cluster.restore(backup)
    cluster.recovery("--accept-losing-edits")
    assert [order["customer"] for order in until(cluster.export, 1)] == [{}], "the buyer is shown again"
    expect(eventually(lambda: not files_with(name, cluster.folder), 180, 1), "the buyer stays in the servers' files")


def test_a_certificate_gives_a_region_up_and_an_earlier_backup_then_restores_on_the_rest() -> None:
    cluster, till = three_regions()
    lock_away(cluster)
    backup, late = cluster.backup(), cluster.device("till", "late")
    sales = {late.sell(2, BEER)["sale"]}
    late.sync()
    sales.add(lose_a_sale(cluster, till))
    till.online()
    until(lambda: cluster.command(*GIVE_UP).worked, 1)
    Path("safe-is-shut").rename("safe")
    for number in (1, 2, 3):
        del cluster.servers[number]
    cluster.restore(backup)
    expect(eventually(lambda: cluster.recovery()["stage"] == "whole", 120, 1), "the recovery does not end by itself")
    expect(eventually(lambda: cluster.confirmed() == sales, 60, 1), "a sale is lost")
