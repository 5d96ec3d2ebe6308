"""Caveats that apply under default settings. Their verdicts: journal/decisions/caveats-under-defaults.md."""

from pytest import mark

from cases.rig import BEER, CONTROL, Cluster, expect, line, sync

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
