"""Units that are off sale although nobody has bought them, and what customers hear of them."""

from pytest import mark

from cases.rig import CONTROL, Cluster, eventually, expect, line, result, seat, until
from cases.rig.disks import noise


@mark.bug("K32-seat")
def test_a_withdrawn_seat_is_not_none_now_and_is_offered_again_once_it_is_back():
    cluster = Cluster()
    office, till = cluster.office(arena=["14A", "14B"]), cluster.device("till")
    office.ask("withdraw", item="arena", seats=["14A"])
    office.sync()
    reasons = {result(till.offer(id, seat("14A"))) for id in range(3)}
    office.ask("add_stock", items=[{"item": "arena", "seats": [["14A"]]}])
    assert eventually(lambda: till.heard("offer_again", item="arena"), 30), f"after {reasons}, the seat is not offered again"
    expect(CONTROL or not reasons & {"none_now", "seat_taken", "unknown_seat"}, f"customers hear {reasons}")


@mark.fixed("K93-parties")
def test_thirteen_parties_of_different_sizes_are_seated_in_an_empty_row():
    cluster = Cluster()
    cluster.office(arena=[f"A{number}" for number in range(100)])
    parties = [line("arena", together=size) for size in range(1, 13 if CONTROL else 14)]
    answer = cluster.device("till").offer(1, *parties)
    expect(result(answer) == "confirmed", f"the till answers {answer}")


@mark.bug("K93-tight")
@mark.parametrize("is_pending", [False, True])
def test_so_they_are_in_rows_that_just_fit_and_in_a_pending_sale(is_pending):
    cluster = Cluster()
    office, till = cluster.office(), cluster.device("till")
    sizes = range(11, 24)
    lengths = [sum(sizes)] if is_pending else [12 + 13, sum(sizes) - 12 - 13]
    rows = [[f"{row}-{number}" for number in range(length)] for row, length in enumerate(lengths)]
    office.ask("create_items", items=[{"item": "arena", "seats": rows}])
    office.sync()
    parties = [line("arena", together=size) for size in sizes[:12 if CONTROL else 13]]
    answer = till.sync().offer(1, *parties, pending=is_pending, wait_ms=0 if is_pending else 30_000)
    expect(answer.get("outcome") == ("pending" if is_pending else "confirmed"), f"the till answers {answer}")


@mark.bug("K93-silent")
def test_a_pending_sale_is_not_declined_for_a_unit_on_a_till_that_is_briefly_offline():
    cluster = Cluster()
    cluster.office(cap=10)
    away, till = cluster.device("till", "away"), cluster.device("till")
    away.prepare("cap", 5)
    until(lambda: away.held("cap"))
    if not CONTROL:
        away.offline()
    sale = till.offline().pend(1, line("cap", count=10))
    till.online()
    eventually(lambda: till.heard("settled", sale=sale), 60)
    away.online().sync()
    settled = till.settlement(sale)
    expect(result(settled) == "confirmed", f"with every cap unsold, the sale ends as {settled}")


@mark.bug("K95-killed")
def test_the_units_that_a_killed_till_stocked_up_on_come_back_on_sale():
    cluster = Cluster()
    cluster.office(cap=100)
    killed, till = cluster.device("till", "killed"), cluster.device("till")
    for id in range(3):
        killed.sell(id, line("cap"))
    until(lambda: killed.held("cap"))
    killed.sync()
    if not CONTROL:
        killed.kill()
    expect(eventually(lambda: result(till.offer("rest", line("cap", count=97))) == "confirmed", 20, 1), "unsold caps stay off sale")


@mark.bug("K95-backlog")
def test_a_hand_back_does_not_wait_for_its_tills_backlog():
    cluster = Cluster(is_proxied=True)
    cluster.office(arena=["14A"])
    back, till = cluster.device("member", "back"), cluster.device("till")
    back.hold("arena", seats=["14A"])
    back.offline()
    for number in range(0 if CONTROL else 200):
        back.put(f"note/{number}", noise(20_000))
    back.ask("hand_back", item="arena")
    cluster.network.throttle(lambda sender, _: sender == "back", 20_000)
    back.online()
    until(lambda: back.status("server"))
    expect(eventually(lambda: result(till.offer(1, seat("14A"))) == "confirmed", 20, 1), "the seat stays off sale")
