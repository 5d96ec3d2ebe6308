"""Caveats that apply under default settings. Their verdicts: journal/decisions/caveats-under-defaults.md."""

from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, Cluster, expect, line, result, sync
from cases.rig.processes import Ran

ONE_STALL = '[role.stall]\nread = ["@home:order/fri/main/", "*:catalog/"]\nwrite = ["@home:"]\nsell = ["@home:"]\n'


@mark.fixed("namesake-role")
@mark.parametrize("role", ["till", "cashier", "stall"])
def test_a_role_that_cannot_list_devices_denies_no_sale_that_a_namesake_has_confirmed(role: str) -> None:
    cluster, name = Cluster(roles=ONE_STALL), "north/fri/main/1"
    first = cluster.device(role, "till").offline()
    first.ask("reserve", sale=name, lines=[BEER])
    stamped = first.ask("confirm", sale=name)["sale"]
    first.close().folder.rename("put-aside")
    second = cluster.device(role, "till").sync()
    for op in ("confirm", "cancel"):
        answer = second.attempt(op, sale=stamped if CONTROL else name)
        expect(answer.get("error", {}).get("state") == "in_doubt", f"`{op}` tells the app to reverse the charge: {answer}")

    own = "north/fri/main/2"
    second.ask("reserve", sale=own, lines=[BEER])
    second.ask("cancel", sale=own)
    expect(second.attempt("confirm", sale=own)["error"].get("state") == "ended", "it doubts its own reservation")


def test_importing_again_changes_only_what_the_file_fills_in_and_reopens_nothing() -> None:
    cluster, catalog = Cluster(), "scope,item,stock,title,price\nnorth,cap,5,,10.00\n"
    cluster.load(catalog).must()
    office = cluster.office()
    office.ask("set_item", item="cap", scope="north", title="Cap", price=800, closed=True, on_demand=True)
    office.sync()
    cluster.load(catalog).must()
    [cap] = office.sync().ask("items", scope="north")["items"]
    expect([cap[field] for field in ("title", "price", "closed", "on_demand", "stock")] == ["Cap", 1000, True, True, 5], f"it is now {cap}")


def test_a_refund_is_in_the_takings_of_one_day_which_is_the_sales_unless_it_names_another() -> None:
    cluster = Cluster()
    desk = cluster.device("supervisor")
    first, second = desk.sell(1, BEER)["sale"], desk.sell(2, line("wine", price=700, unlimited=True))["sale"]
    sync(desk)
    desk.ask("refund", sale=first)
    desk.ask("refund", sale=second, day="sat")
    sync(desk)
    totals = [desk.ask("takings", day=day, **whose)["total"] for whose in ({}, {"site": "north"}) for day in ("fri", "sat")]
    expect(totals == [700, -700] * 2, f"the till's and the site's takings are {totals}")


@mark.fixed("W10")
def test_a_new_counted_item_is_imported_only_if_something_says_whether_it_admits() -> None:
    cluster = Cluster()
    office = cluster.office()

    def load(lines: str, *options: str) -> Ran:
        Path("catalog.csv").write_text(f"scope,item,stock,price,admits,days\nnorth,beer,unlimited,5.00,,\n{lines}", encoding="utf-8")
        return cluster.command("import", "catalog.csv", *options)

    worked, said = load("north,pass,100,60.00,,\n")
    expect(not worked and "line 3" in said and "`admits`" in said, f"a pass that has no code is on sale: {said}")
    expect(office.sync().ask("catalog")["items"] == [], "a file that was refused has listed something")
    load("north,pass,100,60.00,yes,\nnorth,friday,100,30.00,,fri\nnorth,cap,5,9.00,no,\n").must()
    load("north,mug,5,7.00,,\n", "--goods").must()
    load("north,pass,100,65.00,,\nnorth,mug,5,8.00,,\n").must()


@mark.fixed("N6")
@mark.parametrize("op", ["refund", "upgrade"])
@mark.parametrize("moved_on_by", ["sale", "refund"])
def test_a_till_that_has_moved_on_to_another_day_changes_no_earlier_day_unasked(op: str, moved_on_by: str) -> None:
    desk = Cluster().device("supervisor")
    first, second = (desk.sell(number, BEER)["sale"] for number in (1, 2))
    if moved_on_by == "sale":
        desk.sell(3, BEER, day="sat")
    else:
        desk.ask("refund", sale=second, day="sat")
    more = {"to": line("wine", price=700, unlimited=True)} if op == "upgrade" else {}
    answer = desk.attempt(op, sale=first, **more)
    expect(result(answer) == "bad_request" and desk.ask("takings", day="fri")["total"] == 1000, f"Friday has changed: {answer}")
    desk.ask(op, sale=first, day="sat", **more)
    desk.ask(op, sale=desk.sell(4, BEER, day="sun")["sale"], **more)
