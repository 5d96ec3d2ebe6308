"""Prices that end up in another currency than the one that they were written in."""

from pathlib import Path

from cases.rig import CONTROL, Cluster, Device, expect, result, run
from cases.rig.processes import Json
from cases.rig.workbooks import write_workbook
from pytest import mark

HEADER = ["scope", "item", "stock", "price"]


def site_in(currency: str) -> tuple[Cluster, Device]:
    cluster = Cluster()
    office = cluster.office()
    office.ask("set_currency", scope="north", currency=currency)
    return cluster, office.sync()


def listing(office: Device, item: str) -> Json:
    return next((it for it in office.sync().ask("catalog")["items"] if it["item"] == item), {})


@mark.fixed("field-12")
def test_a_workbooks_price_in_euros_is_not_listed_in_pounds() -> None:
    cluster, office = site_in("GBP")
    pounds, euros = "[$£-809]#,##0.00", "#,##0.00\\ [$€-407]"
    rows = [["north", "shirt", "unlimited", (20.25, pounds)], ["north", "pass", "unlimited", (120.75, pounds if CONTROL else euros)]]
    write_workbook("prices.xlsx", [HEADER, *rows])
    worked, _ = cluster.command("import", "prices.xlsx")
    assert worked or not CONTROL
    listed = listing(office, "pass")
    expect(CONTROL or listed.get("currency") != "GBP", f"a cell that shows 120.75 € is listed as {listed}")


@mark.fixed("field-12")
@mark.needs("soffice")
@mark.parametrize("kind", ["xls", "ods"])
def test_the_sign_that_a_cell_shows_counts_in_every_kind_of_workbook(kind: str) -> None:
    cluster, office = site_in("EUR")
    for name, shown in [("pounds", "[$£-809]#,##0.00"), ("euros", "#,##0.00\\ [$€-407]")]:
        write_workbook(f"{name}.xlsx", [HEADER, ["north", name, "unlimited", (120.75, shown)]])
    run("soffice", "-env:UserInstallation=" + Path("profile").resolve().as_uri(), "--convert-to", kind, "pounds.xlsx", "euros.xlsx").must()
    cluster.command("import", f"euros.{kind}").must()
    worked, said = cluster.command("import", f"pounds.{kind}")
    expect(not worked and "has £" in said, f"a cell that shows £120.75 is listed as {listing(office, 'pounds')}: {said}")


@mark.fixed("field-17")
@mark.parametrize("price, currency, own_sign", [("$45.00", "SEK", "USD"), ("£45.00", "PHP", "GBP")])
def test_a_sign_is_not_taken_for_a_currency_that_never_has_it(price: str, currency: str, own_sign: str) -> None:
    cluster, office = site_in(own_sign if CONTROL else currency)
    worked, _ = cluster.load(f"{','.join(HEADER)}\nnorth,pass,unlimited,{price}\n")
    assert worked or not CONTROL
    listed = listing(office, "pass")
    expect(listed.get("currency") != currency, f"{price} is listed as {listed}")


@mark.fixed("field-16")
def test_a_price_that_is_listed_again_after_a_change_of_currency_sells() -> None:
    cluster, office = site_in("GBP")
    cluster.load(f"{','.join(HEADER)}\nnorth,cap,unlimited,10.00\n").must()
    office.sync().ask("set_currency", scope="north", currency="EUR")
    office.sync()
    column, cell = (",currency", ",EUR") if CONTROL else ("", "")
    # A file that is refused lists no wrong price.
    if cluster.load(f"{','.join(HEADER)}{column}\nnorth,cap,unlimited,12.00{cell}\n").worked:
        sold = cluster.device("till").offer(1, {"item": "cap"})
        expect(result(sold) == "confirmed" and (sold["total"], sold["currency"]) == (1200, "EUR"), f"{listing(office, 'cap')}: {sold}")


@mark.fixed("field-15")
def test_a_price_keeps_its_currency_if_a_file_gives_another_and_no_price() -> None:
    cluster, office = site_in("GBP")
    header = f"{','.join(HEADER)},currency\n"
    cluster.load(f"{header}north,shirt,unlimited,20.00,GBP\nnorth,cap,unlimited,10.00,GBP\n").must()
    cluster.load(f"{header}north,shirt,unlimited,,{'GBP' if CONTROL else 'SEK'}\nnorth,cap,unlimited,130.00,SEK\n")
    listed = listing(office, "shirt")
    expect((listed["price"], listed["currency"]) != (2000, "SEK"), f"a shirt of 20.00 GBP is now listed as {listed}")


@mark.fixed("field-21")
def test_a_price_in_yen_may_stand_before_its_tax_rate() -> None:
    cluster = Cluster()
    office = cluster.office()
    worked, said = cluster.load(f"{','.join(HEADER)},tax_rate,currency\nnorth,shirt,unlimited,4500,{8 if CONTROL else 10},JPY\n")
    expect(worked and listing(office, "shirt")["price"] == 4500, said)


@mark.fixed("field-16")
def test_set_item_guesses_no_currency_for_a_price_after_a_change_of_currency() -> None:
    _, office = site_in("GBP")
    office.ask("set_item", item="cap", unlimited=True, price=1000)
    office.sync().ask("set_currency", scope="north", currency="EUR")
    answer = office.sync().attempt("set_item", item="cap", price=1200)
    expect("name the `currency`" in str(answer), f"the cap is listed as {listing(office, 'cap')}")


@mark.fixed("screen-13")
def test_a_dry_run_shows_each_price_as_people_write_it() -> None:
    cluster, _ = site_in("GBP")
    said = cluster.load(f"{','.join(HEADER)},currency\nnorth,cap,unlimited,45.00,\nnorth,fan,unlimited,4500,JPY\n", "--dry-run").must()
    expect("45.00 GBP" in said and "4500 JPY" in said, said)


@mark.fixed("ford-3")
@mark.parametrize("currency, shown", [("CHF", "[$SFr.-807]\\ #,##0.00"), ("CHF", "[$fr.-100C]\\ #,##0.00"), ("GBP", '0.00" inc. VAT"')])
def test_a_format_that_shows_no_other_currency_is_read(currency: str, shown: str) -> None:
    cluster, office = site_in(currency)
    write_workbook("prices.xlsx", [HEADER, ["north", "cap", "unlimited", (120.75, "0.00" if CONTROL else shown)]])
    worked, said = cluster.load_file("prices.xlsx")
    expect(worked and listing(office, "cap")["price"] == 12075, said)
    write_workbook("euros.xlsx", [HEADER, ["north", "mug", "unlimited", (120.75, '"TTC "0.00" €"')]])
    expect("has €" in cluster.load_file("euros.xlsx").said, "a tax's name hides the sign after it")
