"""A sale and a refund have receipts, and are stranded in each way that there is. Nobody may then say "all" or "none"."""

import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cases.rig import BEER, Cluster, Device, eventually, expect, line, result, sync, until
from cases.rig.cluster import FRIDAY
from cases.rig.disks import noise
from cases.rig.regions import FLAG, GIVE_UP, REGION_A, SURVIVORS, lose_region, nine_servers
from pytest import mark

CAP = line("cap", scope="tour")
SPARE = 10
REASON = re.compile("silent|parked|recover|no server could enrol|No host of north is serving")
COMMANDS: dict[str, tuple[str, ...]] = {
    "export": ("export", "north", "--orders", "orders.jsonl"),
    "archive": ("archive", "fri.archive", *FRIDAY),
    "erase": ("erase", "--matching", "name=Ada"),
    "release": ("cluster", "release", "north/lost", FLAG),
    "remove-row": ("cluster", "remove-row", "north", "nothing"),
}

# The desk's sale and refund, which return once they have receipts.
Trade = Callable[[], None]
# What brings those back.
Mend = Callable[[], object]


def part(cluster: Cluster, *side: int) -> None:
    """Only the desk reaches these servers."""
    cluster.network.split({*side, "desk"}, {*cluster.servers, "office"} - {*side})


def at_two_silent_servers(cluster: Cluster, desk: Device, trade: Trade) -> Mend:
    part(cluster, 1, SPARE)
    trade()
    return cluster.network.split


def at_a_silent_server_and_an_emptied_one(cluster: Cluster, desk: Device, trade: Trade) -> Mend:
    part(cluster, 1, SPARE)
    trade()
    desk.offline()
    cluster.kill(1)
    cluster.empty_disk(SPARE)
    cluster.network.split()
    until(lambda: cluster.serves(SPARE))
    return lambda: cluster.start(1)


def at_a_silent_server_and_a_removed_one(cluster: Cluster, desk: Device, trade: Trade) -> Mend:
    part(cluster, 1, SPARE)
    trade()
    until(lambda: cluster.command("cluster", "replace", SPARE).worked, 1)
    return cluster.network.split


def parked_at_an_emptied_far_host(cluster: Cluster, desk: Device, trade: Trade) -> Mend:
    cluster.network.split({*REGION_A, SPARE}, {*SURVIVORS, "desk", "office"})
    first = desk.put("first")
    until(lambda: desk.has_receipt(first))
    cluster.network.split({*REGION_A, SPARE}, {4, 5, "desk"}, {6, 7, 8, 9, "office"})
    trade()
    desk.offline()
    cluster.kill(5)
    cluster.empty_disk(4)
    cluster.network.split()
    until(lambda: cluster.serves(4) and "north" in cluster.leaders(*REGION_A))
    return lambda: cluster.start(5)


def behind_a_backlog(cluster: Cluster, desk: Device, trade: Trade) -> Mend:
    cluster.network.throttle(lambda sender, receiver: sender in (*REGION_A, SPARE) and receiver in SURVIVORS, 125_000)
    cluster.network.allow(lambda caller, server: caller != "remote" or server in SURVIVORS)
    for number in range(150):
        desk.put(f"photo/{number}", noise(100_000))
    trade()
    return lambda: cluster.network.throttle(lambda sender, receiver: False, 125_000)


def in_a_roll_call(cluster: Cluster, desk: Device, trade: Trade) -> Mend:
    part(cluster, *REGION_A, SPARE)
    trade()
    desk.offline()
    lose_region(cluster, *REGION_A, SPARE)
    until(lambda: "north/desk" in cluster.command(*GIVE_UP).said, 1)
    return desk.online


def in_a_recovery(cluster: Cluster, desk: Device, trade: Trade) -> Mend:
    backup = cluster.backup()
    trade()
    desk.offline()
    cluster.restore(backup)
    # The revoked till's hold needs the flag.
    return lambda: (desk.online(), cluster.accept_losses("north/lost", "lost"))


@mark.fixed("stranded-receipts")
@mark.parametrize("strand", [at_two_silent_servers, at_a_silent_server_and_an_emptied_one, at_a_silent_server_and_a_removed_one,
                             parked_at_an_emptied_far_host, behind_a_backlog, in_a_roll_call, in_a_recovery])
def test_nobody_takes_what_is_not_here_for_what_is_nowhere(strand: Callable[[Cluster, Device, Trade], Mend]) -> None:
    cluster = nine_servers(is_proxied=True, spares=[SPARE], regions="aaabbbccca")
    office, desk = cluster.device("operator", "office", "south"), cluster.device("operator", "desk")
    office.create("cap", 1, "tour")
    office.create("hat", 1, "north")
    lost = cluster.device("till", "lost")
    lost.hold("hat", count=1)
    lost.sync().kill()
    cluster.must("cluster", "revoke", "north/lost")
    desk.ask("watch_orders", day="fri", events=False)
    sold = desk.sync().sell(1, CAP)["sale"]
    sync(desk, office)
    until(lambda: result(office.offer(2, CAP)) == "sold_out")
    time.sleep(2)  # The revocation leaves the region.

    def trade() -> None:
        desk.sell(2, BEER)
        refund = until(lambda: desk.attempt("refund", sale=sold).get("group"))
        until(lambda: desk.has_receipt(refund))

    mend = strand(cluster, desk, trade)
    time.sleep(10)  # No census is older.
    pending = office.offline().pend(3, CAP)
    office.online()
    remote = cluster.network.proxy("remote")
    with ThreadPoolExecutor(len(COMMANDS) + 2) as pool:
        commands = {name: pool.submit(cluster.command, *words, *remote) for name, words in COMMANDS.items()}
        commands["release-frozen"] = pool.submit(cluster.command, "release-frozen", FLAG)
        backup = pool.submit(cluster.command, "backup", "later.backup", *remote)
        customer = result(office.offer(4, CAP, wait_ms=3000))
        takings = office.attempt("takings", day="fri", site="north", timeout_ms=10_000)
    wrong = [name for name, command in commands.items() if command.result().worked or not REASON.search(command.result().said)]
    wrong += ["backup"] if backup.result().worked and "SHORT" not in backup.result().said else []
    wrong += ["a customer"] if customer == "sold_out" else []
    wrong += ["takings"] if "error" not in takings and not takings.get("short") else []
    wrong += ["a pending sale"] if office.heard("settled", sale=pending) else []
    expect(not wrong, f"these go by a cut that lacks receipts: {wrong}")
    if strand in (in_a_roll_call, in_a_recovery):
        expect(backup.result().worked, "a cluster that waits for a device goes without backups")

    mend()
    outcome = result(office.settlement(pending))
    # A restore freezes what may have been sold again since its backup.
    expect(outcome == ("none_now" if strand is in_a_recovery else "confirmed"), f"a pending sale of the refunded cap ends as {outcome}")
    expect(eventually(lambda: office.attempt("takings", day="fri", site="north").get("short") is False, 60, 1), "takings stay short")
    expect(office.ask("takings", day="fri", site="north")["total"] == BEER["price"], "whole takings lack a payment")


@mark.fixed("stranded-receipts")
@mark.parametrize("is_restored", [False, True], ids=["roll_call", "recovery"])
def test_a_gateway_that_starts_while_it_is_waited_for_delivers_and_then_sells(is_restored: bool) -> None:
    """Its start may take a census, which waits for every device."""
    cluster = nine_servers(is_proxied=True)
    gateway = cluster.gateway()
    backup = cluster.backup()
    first = gateway.sell(1, BEER)["sale"]
    gateway.stop()
    if is_restored:
        cluster.restore(backup)
    else:
        lose_region(cluster)
        until(lambda: "north/web" in cluster.command(*GIVE_UP).said, 1)
    gateway.start()
    second = gateway.sell(2, BEER)["sale"]
    expect(eventually(lambda: cluster.command(*COMMANDS["export"]).worked, 60, 1), "the wait for a running gateway does not end")
    expect(cluster.confirmed() == {first, second}, "a sale of the gateway is lost")
