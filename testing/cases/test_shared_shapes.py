"""One part of an app does not drop the rows that another has asked for."""

from cases.rig import BEER, CONTROL, Cluster, expect
from pytest import mark


@mark.fixed("native-8")
def test_ending_a_watch_leaves_the_declared_books_held() -> None:
    desk = Cluster().device("supervisor")
    desk.ask("declare_books", days=["fri"])
    sale = desk.sell(1, BEER)["sale"]
    desk.sync().offline()
    watch = desk.send("watch_orders", day="fri")
    assert desk.answer(watch) == {}
    if not CONTROL:
        desk.ask("unwatch", watch=watch)

    page, refund = desk.attempt("orders"), desk.attempt("refund", sale=sale)
    expect("orders" in page and "group" in refund, f"offline, `orders` gives {page} and a refund gives {refund}")
