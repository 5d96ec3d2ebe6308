"""A refund that a far host has parked, as its region comes back."""

from pytest import mark

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, line, result, sync, until

MUG = line("mug", scope="south")


@mark.fixed("parked-refund")
def test_an_item_is_not_sold_out_while_its_refund_is_still_parked() -> None:
    cluster = Cluster(tour=[1, 4, 7], south=[4, 5, 6], west=[7, 8, 9], regions="aaabbbccc")
    office, desk = cluster.device("operator", "office", "south"), cluster.device("operator", "desk", "north")
    office.create("mug", 1, "south")
    sale = desk.sync().sell(1, MUG)["sale"]
    _, day, stall, _ = sale.split("/")
    desk.ask("watch_orders", day=day, stall=stall)
    sync(desk, office)
    until(lambda: result(office.offer(2, MUG)) == "sold_out")
    if not CONTROL:
        cluster.kill(1, 2, 3)
    for id in range(100, 3100):
        desk.sell(id, BEER)
    refund = desk.ask("refund", sale=sale)
    until(lambda: desk.has_receipt(refund["group"]))
    desk.kill()
    if not CONTROL:
        until(lambda: result(office.offer(2, MUG)) == "none_now")
        cluster.start(1, 2, 3)
    answers: list[str] = []

    def is_sold() -> bool:
        answers.append(result(office.offer(2, MUG)))
        return answers[-1] == "confirmed"

    assert eventually(is_sold, 60, 0.02)
    expect("sold_out" not in answers, f"a refunded mug is sold out, in {answers.count('sold_out')} of {len(answers)} answers")
    expect(eventually(lambda: result(office.offer(3, MUG)) == "sold_out", 10), "the mug is not sold out once all is merged")
