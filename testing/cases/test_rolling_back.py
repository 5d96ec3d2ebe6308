"""Until a cluster is finalized, its apps and gateways can go back to release 0.4.0, with all that they have stored."""

from pytest import mark

from cases.rig import BEER, NEW, V36, Cluster, Gateway, eventually, expect, line, result, sync, until
from cases.rig.disks import files_with
from cases.rig.processes import Json

PAID = "SELECT count(*), sum(amount) FROM payments"


def unfinalized() -> Cluster:
    cluster = Cluster(binary=V36)
    cluster.upgrade()
    return cluster


@mark.parametrize("is_killed", [False, True], ids=["closed", "killed"])
def test_a_till_keeps_its_sales_rights_and_tables_on_each_change_of_release(is_killed: bool) -> None:
    cluster = unfinalized()
    cluster.office(cap=10)
    till = cluster.device("supervisor", binary=V36)
    till.ask("declare_books", days=["fri"])
    till.hold("cap", count=10)
    holder, sales = till.sync().status("holder"), set[str]()
    for turn, binary in enumerate([NEW, V36, NEW, V36, NEW]):
        sales.add(till.sell(f"online-{turn}", line("cap"))["sale"])
        sales.add(till.sync().offline().sell(f"offline-{turn}", line("cap"))["sale"])
        till.ask("sql", sql=PAID)
        (till.kill if is_killed else till.close)()
        till.binary = binary
        expect(till.open().heard("ready", restored=False) and till.online().status("holder") == holder, f"turn {turn} passes for a restore")
        paid = till.attempt("sql", sql=PAID)
        expect(paid.get("rows") == [[len(sales), 4500 * len(sales)]], f"after {len(sales)} sales its tables say {paid}")
    expect(result(till.sync().offer("more", line("cap"))) == "sold_out", "a cap is left")
    expect(cluster.confirmed() == sales and not cluster.alarms(), f"the books have {cluster.confirmed()}, beside {cluster.alarms()}")


def test_a_till_that_has_gone_back_keeps_no_erased_name() -> None:
    cluster = unfinalized()
    till, desk = cluster.device("supervisor", "till"), cluster.device("supervisor", "desk")
    till.ask("declare_books", days=["fri"])
    sale = till.sell(1, BEER, customer={"name": "Ada Lovelace"})["sale"]
    assert len(till.sync().ask("orders")["orders"]) == 1
    till.close().binary = V36
    assert desk.sync().ask("erase", sale=sale)["people"] == 1
    sync(desk, till.open())
    is_erased = eventually(lambda: not files_with("Ada Lovelace", till.folder), 60, 0.5)
    expect(is_erased, f"the name is still in {files_with('Ada Lovelace', till.folder)}")


def test_a_gateway_keeps_its_answers_and_takes_new_keys_on_each_change_of_release() -> None:
    cluster = unfinalized()
    shop, answers = Gateway(cluster.address(200), cluster.token("web", "gateway"), V36), dict[str, Json]()

    def sell(key: str) -> Json:
        return until(lambda: (it := shop.call("/v1/sales", {"sale": f"north/fri/web/{key}", "lines": [BEER]}, key))[0] == 200 and it[1])

    for turn, binary in enumerate([NEW, V36, NEW, V36]):
        answers[f"key-{turn}"] = sell(f"key-{turn}")
        shop.stop()
        shop.binary = binary
        shop.start()
        expect({key: sell(key) for key in answers} == answers, f"a key has a second answer at turn {turn}")
    sell("last")
    expect(len(cluster.confirmed()) == 5, f"five keys have sold {cluster.confirmed()}")
