"""SQL tables on a full disk, and beside an older release."""

from pytest import mark

from cases.rig import BEER, NEW, V35, Cluster, eventually, expect
from cases.rig.disks import files_with, full, noise, small_disk

COUNT = "SELECT count(*) FROM notes"


@mark.needs("namespaces")
def test_tables_give_their_room_to_the_devices_edits_and_come_back() -> None:
    disk = small_disk(64)
    van = Cluster().device("member", disk=disk)
    van.ask("watch", prefix="note/")
    van.ask("declare_table", name="notes", prefix="note/", columns={"text": {"type": "text", "from": "$value"}})
    for block in range(50):
        van.ask("commit", edits=[{"set": f"note/{block}/{number}", "value": "x" * 2000} for number in range(50)])
    assert van.offline().ask("sql", sql=COUNT)["rows"] == [[2500]]
    with full(disk):
        for number in range(20):
            expect("group" in van.attempt("commit", edits=[{"set": f"note/more/{number}", "value": noise(20_000)}]), "an edit is refused")
        answer = van.attempt("sql", sql=COUNT)
        expect(answer.get("rows") == [[2520]] or "the disk is full" in answer["error"]["message"], str(answer))
    expect(van.ask("sql", sql=COUNT)["rows"] == [[2520]], "the tables lack rows")


def test_tables_have_what_an_older_release_did_in_between_and_page_through_its_orders() -> None:
    till = Cluster.at_format_35().device("member")
    till.ask("declare_books", days=["fri"])
    till.sell_beers(range(3))
    assert len(till.ask("orders")["orders"]) == 3
    till.close().binary = V35
    till.open().sell_beers(range(3, 8))
    till.close().binary = NEW
    pages = [till.open().ask("orders", limit=2)]
    while pages[-1]["next"]:
        pages.append(till.ask("orders", limit=2, after=pages[-1]["next"]))
    orders = [order for page in pages for order in page["orders"]]
    expect(len({order["sale"] for order in orders}) == 8, str(orders))
    expect([order["time_ms"] is None for order in orders] == [False] * 3 + [True] * 5, str(orders))


@mark.fixed("tables-after-going-back")
def test_an_app_that_goes_back_keeps_no_erased_name_in_its_tables() -> None:
    till = Cluster.at_format_35().device("supervisor")
    till.ask("declare_books", days=["fri"])
    sale = till.sell(1, BEER, customer={"name": "Ada Lovelace"})["sale"]
    assert len(till.sync().ask("orders")["orders"]) == 1
    assert any("device.tables" in name for name in files_with("Ada Lovelace", till.folder))
    till.close().binary = V35
    assert till.open().ask("erase", sale=sale)["people"] == 1
    till.sync()
    is_erased = eventually(lambda: not files_with("Ada Lovelace", till.folder), 60, 0.5)
    expect(is_erased, f"the name is still in {files_with('Ada Lovelace', till.folder)}")
