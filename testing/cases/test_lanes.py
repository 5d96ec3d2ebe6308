"""Blank sectors at the ends of logs, and the gateway's large answers and slow followers."""

import re
import secrets
import time
from pathlib import Path

from pytest import mark

from audit.rig.threads import spawn
from cases.rig import BEER, CONTROL, ENTRY, Cluster, eventually, expect, result, seat, until


@mark.fixed("lanes-1")
def test_a_key_with_two_large_answers_raises_the_alarm():
    """A cut-off gateway answers 202, its replacement sells the retry afresh, and then the first one's disk is brought back."""
    cluster = Cluster()
    gateway = cluster.gateway()
    first_disk, basket = gateway.folder, {"sale": "north/fri/web/1", "lines": [ENTRY] * (20 if CONTROL else 200)}
    cluster.kill()
    status, first = gateway.call("/v1/sales", basket, "key")
    assert status == 202, first
    gateway.stop()
    cluster.start()
    cluster.wait_until_well()
    [first_id] = re.findall(r"\b[0-9a-f]{16}\b", cluster.must("cluster", "devices"))
    cluster.must("cluster", "revoke", first_id)
    gateway.folder = first_disk.with_name("second-disk")
    gateway.start("--token", cluster.token("web", "gateway"))
    status, second = gateway.call("/v1/sales", basket, "key")
    assert status == 200 and second["sale"] != first["sale"], second
    gateway.stop()
    cluster.must("cluster", "reinstate", first_id)
    gateway.folder = first_disk
    gateway.start()
    until(lambda: cluster.confirmed() == {first["sale"], second["sale"]}, 1)
    expect(eventually(lambda: "second_creation" in str(cluster.alarms()), 10, 1), "one key sold twice, and no alarm says so")


@mark.bug("lanes-2", race=True)
def test_a_follower_that_goes_on_after_a_pause_holds_no_other_up_at_an_erasure():
    """The wait is as long as the slow follower's event takes to make. Its pause must stay under the gateway's two minutes."""
    cluster = Cluster()
    till, gateway = cluster.device("till"), cluster.gateway()
    named = gateway.sell("named", BEER, customer={"name": "Ada Lovelace"})["sale"]
    paused = gateway.send("/v1/changes", limit_s=600).getresponse()
    till.sell_beers(range(100_000))
    till.sync()
    last = till.sell("last", BEER)["sale"]
    until(lambda: gateway.call(f"/v1/orders/{last}")[0] == 200)
    live = gateway.send("/v1/changes?of=rows", limit_s=600).getresponse()

    def lag_s(id):
        began = time.monotonic()
        sale = gateway.sell(id, BEER)["sale"].removeprefix("north/")
        assert any(sale.encode() in event for event in live)
        return time.monotonic() - began

    lag_s("before")
    spawn(lambda: any(last.encode() in event for event in paused))
    time.sleep(0.3)
    if not CONTROL:
        status, answer = gateway.call("/v1/erasures", {"sale": named})
        assert status == 200, answer
    waited_s = max(time.sleep(0.2) or lag_s(id) for id in range(15))
    expect(waited_s <= 1, f"one slow follower held another up for {waited_s:.0f} s")


def blank_a_sector_near_the_end(folder):
    """What follows that sector stays intact."""
    path = max(folder.glob("*.log"))
    with path.open("r+b") as log:
        log.seek(((path.stat().st_size - 20) // 512 - 2) * 512)
        log.write(bytes(512))


@mark.fixed("lanes-3")
def test_a_voter_whose_logs_have_lost_a_synced_sector_takes_no_vouch_that_sells_a_seat_twice():
    """Server 3 is cut off, so both others have synced the grant. A large basket makes its records longer than a sector."""
    cluster, items = Cluster(is_proxied=True), [secrets.token_hex(12) for _ in range(40)]
    office = cluster.office()
    office.ask("create_items", scope="north", items=[{"item": item, "seats": [["14C"]]} for item in items])
    office.sync().offline()
    first, second = cluster.device("till", "first"), cluster.device("till", "second").offline()
    cluster.network.split([1, 2, "first"], [3])
    time.sleep(5)
    follower = 3 - until(lambda: cluster.leaders(1, 2).get("north"))
    first.sell(1, *[seat("14C", item) for item in items])
    cluster.kill(1, 2)
    first.offline()
    for log in () if CONTROL else ("seam*", "lane*"):
        blank_a_sector_near_the_end(next(cluster.servers[follower].data.glob(log)))
    cluster.network.split()
    cluster.start(follower)
    until(lambda: cluster.serves(follower, 3))
    if eventually(lambda: cluster.command("cluster", "vouch", follower, "--accept-selling-twice").worked, 6, 2):
        assert second.online().syncs()
        until(lambda: "north" in cluster.leaders(follower, 3))
        expect(result(second.offer(2, seat("14C", items[0]), wait_ms=5000)) != "confirmed", "14C is sold twice after a true vouch")
    else:
        assert cluster.status(follower)["disk"]["failures"]


def vouches_after(harm):
    cluster, disk = Cluster(), Path("disk-2")
    disk.mkdir()
    cluster.kill(2)
    cluster.add(2, disk=disk)
    cluster.wait_until_well()
    cluster.office(shirt=5).close()
    time.sleep(2)  # A server notes that it is repaired.
    cluster.kill(1, 2)
    harm(cluster)
    cluster.start(2)
    until(lambda: cluster.serves(2, 3))
    return eventually(lambda: cluster.command("cluster", "vouch", 2, "--accept-selling-twice").worked, 10, 2)


@mark.fixed("lanes-3")
def test_a_voter_whose_seam_log_ends_in_blanks_takes_no_vouch():
    def blank_the_end(cluster):
        path = max(cluster.servers[2].data.glob("seams/*.log"))
        with path.open("r+b") as log:
            log.seek(-40, 2)
            log.write(bytes(40))

    expect(CONTROL or not vouches_after(blank_the_end), "a voter that has lost synced records is vouched for")


@mark.fixed("lanes-4")
@mark.needs("namespaces")
def test_a_server_in_another_mount_namespace_spoils_no_vouch():
    def start_apart(cluster):
        """Server 1 starts where it cannot see server 2's directory, and dies again."""
        hide = 'mount -t tmpfs none "$0" && exec "$@"'
        cluster.servers[1].command[:0] = ["unshare", "--mount", "sh", "-c", hide, cluster.servers[2].data.parent]
        cluster.start(1)
        until(lambda: cluster.serves(1, 3))
        cluster.kill(1)

    expect(vouches_after(start_apart), "a true vouch is refused")
