"""A seam is forced while two of its voters are only cut off, or its leader must allow for that."""

import shutil
import signal
import time

from pytest import mark

from cases.rig import BEER, CONTROL, NEW, V35, Cluster, Device, eventually, expect, line, result, seat, sync, until


def two_offices():
    cluster = Cluster(is_proxied=True, north=[3, 4, 5])
    near, far = cluster.device("operator", "near"), cluster.device("operator", "far")
    near.create("cap", 1)
    return cluster, near, far.sync()


def force_without_the_far_side(cluster):
    """Except in the control."""
    if not CONTROL:
        cluster.split([1, 2, 3, "near", "force"], [4, 5, "far"])
        force = ["cluster", "force-seam", "north", "--accept-selling-twice", *cluster.network.proxy("force")]
        until(lambda: cluster.command(*force).worked, 1)
        until(lambda: "north" in cluster.leaders(1, 2, 3) and "north" in cluster.leaders(4, 5))


def restock(office):
    until(lambda: "error" not in office.attempt("add_stock", items=[{"item": "cap", "count": 10}], key=office.name), 1)


@mark.fixed("K12")
def test_the_units_that_each_side_added_all_count():
    cluster, near, far = two_offices()
    force_without_the_far_side(cluster)
    restock(near)
    restock(far)
    cluster.heal()
    sync(near, far)

    def stock():
        return [item["stock"] for item in near.attempt("stock", item="cap").get("items", [])]

    until(stock)
    expect(eventually(lambda: stock() == [21], 20), f"1 + 10 + 10 comes to {stock()}")


@mark.fixed("K29")
def test_the_old_voters_call_no_restocked_item_sold_out():
    cluster, near, far = two_offices()
    far.sell(1, line("cap"))
    sync(far, near)
    force_without_the_far_side(cluster)
    restock(near)
    expect(not eventually(lambda: result(far.offer(2, line("cap"))) == "sold_out", 30, 1), "ten caps are on sale")


@mark.fixed("K29-minority")
def test_the_smaller_side_cannot_force_a_seam():
    cluster, _, _ = two_offices()
    cluster.split([1, 3, "near", "force"], [2, 4, 5, "far"])
    force = ["cluster", "force-seam", "north", "--accept-selling-twice", *cluster.network.proxy("force")]
    expect(not eventually(lambda: cluster.command(*force).worked, 25, 1), "the smaller side has forced the seam")
    assert "north" not in cluster.leaders(1, 3)


@mark.fixed("K29-minority-mixed")
def test_nor_can_it_while_its_servers_are_yet_to_be_upgraded() -> None:
    cluster = Cluster(is_proxied=True, binary=V35, north=[3, 4, 5])
    cluster.binary = NEW
    for number in 2, 4, 5:
        cluster.servers[number].command[0] = NEW
        cluster.restart(number)
    cluster.split([1, 3, "force"], [2, 4, 5])
    force = ["cluster", "force-seam", "north", "--accept-selling-twice", *cluster.network.proxy("force")]
    expect(not eventually(lambda: cluster.command(*force).worked, 25, 1), "the smaller side has forced the seam")
    assert "north" not in cluster.leaders(1, 3)


@mark.fixed("K29-forced-side")
def test_the_forced_side_denies_nothing_that_the_old_voters_restock():
    cluster, near, far = two_offices()
    near.sell(1, line("cap"))
    sync(near, far)
    force_without_the_far_side(cluster)
    restock(far)
    pending = near.offline().pend(2, line("cap"))
    near.online()
    expect(not eventually(lambda: result(near.offer(3, line("cap"))) == "sold_out", 20, 1), "ten caps are on sale")
    cluster.heal()
    answer = result(near.settlement(pending))
    expect(answer == "confirmed", f"ten caps were on sale, and a pending sale ends as {answer}")


def add_seat(office: Device, label: str) -> None:
    until(lambda: "error" not in office.attempt("add_stock", items=[{"item": "arena", "seats": [[label]]}], key=label), 1)


def is_called_unknown(office: Device, label: str) -> bool:
    return bool(eventually(lambda: result(office.offer(1, seat(label))) == "unknown_seat", 5, 1))


@mark.fixed("K29-seats")
def test_neither_side_calls_a_seat_unknown_that_the_other_has_added():
    cluster, near, far = two_offices()
    near.create("arena", ["A1"])
    sync(near, far)
    force_without_the_far_side(cluster)
    for office, label in (near, "B1"), (far, "C1"):
        add_seat(office, label)
    for office, label in (near, "C1"), (far, "B1"):
        expect(not is_called_unknown(office, label), f"{label} is on sale")


@mark.fixed("K29-probe")
def test_nor_one_whose_label_looks_like_a_tills_probe():
    cluster, near, far = two_offices()
    near.create("arena", ["A1"])
    sync(near, far)
    force_without_the_far_side(cluster)
    add_seat(near, "BalconyRow12")
    expect(not is_called_unknown(far, "BalconyRow12"), "the seat is on sale")
    cluster.heal()
    expect(eventually(lambda: result(far.offer(2, seat("BalconyRow13"))) == "unknown_seat", 60, 1), "no seat is ever unknown")


@mark.fixed("force-loses-order")
def test_the_roots_voters_take_no_order_that_a_force_by_the_other_members_would_lose():
    cluster = Cluster(is_proxied=True, spares=[4, 5])
    cluster.split([1, 2, "order"], [3, 4, 5])
    until(lambda: "tour" in cluster.leaders(1, 2))
    order = ["cluster", "replace-after", 1000, *cluster.network.proxy("order")]
    expect(not cluster.command(*order).worked, "two of five members have agreed an order")
    cluster.heal()
    until(lambda: cluster.command(*order).worked, 1)


def can_force(cluster: Cluster, scope: str) -> bool:
    return bool(eventually(lambda: cluster.command("cluster", "force-seam", scope, "--accept-selling-twice").worked, 30, 1))


@mark.fixed("force-loses-order-wiped")
def test_a_force_whose_majority_counts_an_empty_disk_loses_no_agreed_order() -> None:
    force_with_a_lost_disk(is_old_copy=False)


@mark.fixed("force-loses-order-old-disk")
def test_nor_does_one_that_counts_an_old_copy_of_a_disk() -> None:
    force_with_a_lost_disk(is_old_copy=True)


def force_with_a_lost_disk(is_old_copy: bool) -> None:
    """Three of five members agree a new site, and die. One starts with an empty or old disk, or in the control with its own."""
    cluster = Cluster(is_proxied=True, spares=[4, 5])
    first = cluster.servers[1]
    if is_old_copy:
        first.process.send_signal(signal.SIGSTOP)
        time.sleep(0.2)  # Every thread stops.
        shutil.copytree(first.data, "old")
        first.process.send_signal(signal.SIGCONT)
    cluster.split([1, 2, 4, "order", "till"], [3, 5])
    until(lambda: cluster.command("cluster", "add-scope", "east", "--hosts", "1,2,4", *cluster.network.proxy("order")).worked, 1)
    till = cluster.device("till", home="east")
    till.sell(1, BEER)
    till.sync().close()
    cluster.kill(1, 2, 4)
    cluster.network.split()
    if not CONTROL:
        shutil.rmtree(first.data)
        if is_old_copy:
            shutil.move("old", first.data)
    cluster.start(1)
    eventually(lambda: cluster.command("cluster", "force-seam", "tour", "--accept-selling-twice").worked, 60, 1)
    cluster.start(2, 4)
    until(cluster.serves)
    expect(till.open().syncs(30), f"the site is gone, with its sale: {cluster.must('cluster', 'show')}")


@mark.fixed("force-loses-order-vouched")
def test_a_member_that_has_restarted_counts_for_a_force_of_the_root_once_it_is_vouched_for() -> None:
    cluster = Cluster(spares=[4, 5])
    cluster.kill(1, 2, 3)
    cluster.start(1)
    force = ["cluster", "force-seam", "tour", "--accept-selling-twice"]
    expect(eventually(lambda: "cluster vouch 1 " in cluster.command(*force).said, 60, 1), "no refusal names the way on")
    until(lambda: cluster.command("cluster", "vouch", 1, "--accept-selling-twice").worked, 1)
    expect(can_force(cluster, "tour"), "the root cannot be forced")


def sell_out_and_kill(*dead):
    """If the seam has lost two hosts it is forced, and one of them is replaced: two silent voters could still be deciding."""
    cluster = Cluster(spares=[4, 5])
    office = cluster.office(cap=1)
    office.sell(1, line("cap"))
    office.sync()
    if not CONTROL:
        cluster.kill(*dead)
        time.sleep(8)  # The others give them up.
        if 2 in dead:
            for scope in "tour", "north":
                expect(can_force(cluster, scope), f"{scope} cannot be forced")
            cluster.must("cluster", "replace", 2)
    return cluster, office


@mark.fixed("encore-3-sold-out")
def test_a_sold_out_item_says_so_while_one_server_is_dead():
    _, office = sell_out_and_kill(3)
    expect(eventually(lambda: result(office.offer(2, line("cap"))) == "sold_out", 30, 1), "nobody hears `sold_out`")


@mark.fixed("encore-3-sold-out")
@mark.parametrize("dead", [[3, 5], [2, 3]])
def test_with_two_dead_it_says_none_now_until_they_are_shut_out(dead):
    """The two may have given its refund a receipt."""
    cluster, office = sell_out_and_kill(*dead)
    if not CONTROL:
        until(lambda: result(office.offer(2, line("cap"))) in ("none_now", "sold_out"), 1)
        answers = {result(office.offer(2, line("cap"))) for _ in range(20)}
        expect(answers == {"none_now"}, f"customers hear {answers}")
        for number in dead:
            if number != 2:
                cluster.must("cluster", "replace", number)
            cluster.must("cluster", "shut-out", number)
    expect(eventually(lambda: result(office.offer(2, line("cap"))) == "sold_out", 30, 1), "nobody hears `sold_out`")


@mark.fixed("encore-3-most")
@mark.parametrize(("stock", "binary"), [(5, NEW), (["A1", "A2"], NEW), (["A1", "A2"], V35)], ids=["count", "seats", "earlier"])
def test_no_stocked_item_sells_as_unlimited_while_most_members_are_dead(stock, binary):
    """The role may not read stock. The seam keeps its majority."""
    start = Cluster.at_format_35 if binary == V35 else Cluster
    cluster = start(spares=[4, 5], roles='[role.bar]\nread = ["*:"]\nwrite = ["@home:"]\nsell = ["@home:"]\n')
    office, bar = cluster.office(hat=stock), cluster.device("bar", binary=binary)
    if not CONTROL:
        cluster.kill(3, 4, 5)
        time.sleep(8)  # The others give them up.
    office.sell(1, line("hat"))
    assert bar.syncs()
    answer = result(bar.offer(2, line("hat", count=20, unlimited=True)))
    expect(answer != "confirmed", "a till whose seam answers has sold 20 hats")
