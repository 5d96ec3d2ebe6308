"""A search finds a name from any keyboard, and an erasure never succeeds and leaves somebody whom that search finds."""

import time

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, FRIDAY, NEW, V35, Cluster, eventually, expect, sync
from cases.rig.processes import shifted_clock

# The field, what was stored, and what staff type.
SAME = [
    ("name", "Nora O\u2019Keefe", "Nora O'Keefe"),
    ("name", "Ada  Byron", "Ada Byron"),
    ("name", "Jean\u00a0Roux", "Jean Roux"),
    ("name", "Ka\u02bbeo Akana", "Ka'eo Akana"),
    ("name", "\u062d\u0633\u0646\u200c\u0632\u0627\u062f\u0647", "\u062d\u0633\u0646\u0632\u0627\u062f\u0647"),
    ("phone", "\u202a+44 7700 900123\u202c", "+44 7700 900123"),
    ("phone", "\u0660\u0661\u0660\u0665\u0665\u0665\u0660\u0661\u0669\u0669", "0105550199"),
]
ALIKE = [
    ("name", "\u0639\u0644\u06cc \u06a9\u0631\u06cc\u0645\u06cc", "\u0639\u0644\u064a \u0643\u0631\u064a\u0645\u064a"),
    ("name", "José Núñez", "Jose Nunez"),
    ("name", "Grace B. Hopper", "Grace Hopper"),
]


def sell_to(desk, people):
    sales = [desk.sell(id, BEER, customer={field: stored})["sale"] for id, (field, stored, _) in enumerate(people)]
    desk.sync()
    return sales


@mark.fixed("field-6")
@mark.parametrize("searcher", ["server", "device"])
def test_a_search_finds_a_name_from_another_keyboard(searcher):
    desk = Cluster().device("supervisor")
    if searcher == "device":
        desk.ask("watch_orders", day="fri")
    for sale, (_, stored, typed) in zip(sell_to(desk, SAME + ALIKE), SAME + ALIKE, strict=True):
        found = [it["sale"] for it in desk.ask("find_orders", text=stored if CONTROL else typed, days=["fri"])["orders"]]
        expect(found == [sale], f"a search for {typed!a} finds {found}, and not {stored!a}")


@mark.fixed("field-5")
def test_an_erasure_takes_a_name_that_differs_only_in_how_it_was_typed():
    cluster = Cluster()
    desk = cluster.device("supervisor")
    for sale, (field, stored, typed) in zip(sell_to(desk, SAME), SAME, strict=True):
        cluster.must("erase", "--matching", f"{field}={stored if CONTROL else typed}")
        expect(not desk.sync().order(sale)["customer"], f"{stored!a} stays")


@mark.fixed("field-5")
@mark.parametrize("place", ["books", "named sale", "archive"])
def test_an_erasure_fails_and_names_the_sale_of_somebody_else_whom_a_search_finds(place):
    cluster = Cluster()
    sales, archive = sell_to(cluster.device("supervisor"), ALIKE), "fri.archive" if place == "archive" else None
    if archive:
        cluster.must("archive", archive, *FRIDAY)
    for sale, (field, stored, typed) in zip(sales, ALIKE, strict=True):
        where = {"books": [], "named sale": [sale], "archive": ["--archive", archive]}[place]
        if not CONTROL:
            tried = cluster.command("erase", "--matching", f"{field}={typed}", *where)
            expect(not tried.worked and sale in tried.said, tried.said)
            expect(stored in str(cluster.export(archive=archive)), f"{stored!a} was taken for {typed!a}")
        cluster.must("erase", "--matching", f"{field}={stored}", *where)
        cluster.must("erase", "--matching", f"{field}={typed}", *where)


@mark.fixed("field-5")
def test_an_apps_erasure_fails_while_a_search_finds_somebody_in_the_order():
    desk = Cluster().device("supervisor")
    for sale, (field, stored, typed) in zip(sell_to(desk, ALIKE), ALIKE, strict=True):
        if not CONTROL:
            tried = desk.attempt("erase", sale=sale, matching={field: typed})
            expect(tried.get("error", {}).get("code") == "conflict", f"{stored!a} stays, and it says {tried}")
        expect(desk.ask("erase", sale=sale, matching={field: stored})["people"] == 1, f"{stored!a} was not erased")


@mark.fixed("doors-11")
def test_an_erasure_names_the_revoked_devices_on_which_details_stay():
    cluster = Cluster()
    till = cluster.device("till")
    sale = till.sell(1, BEER, customer={"name": "Ada"})["sale"]
    till.sync().offline()
    cluster.must("cluster", "revoke", till.id)
    said = cluster.must("erase", sale)
    expect(CONTROL or till.id in said, said)


@mark.fixed("unseen-3")
@mark.parametrize("fault", ["fast eraser", "slow desk"])
def test_an_erasure_spares_the_note_of_a_desk_that_synced_after_it_and_binds_no_other_sales_note_by_its_date(fault):
    cluster = Cluster()
    eraser = cluster.device("supervisor", "eraser", under=shifted_clock("+1h") if fault == "fast eraser" and not CONTROL else ())
    desk = cluster.device("supervisor", "desk", under=shifted_clock("-1h") if fault == "slow desk" and not CONTROL else ())
    first, second = (eraser.sell(id, ENTRY, customer={"name": "Ada"})["sale"] for id in (1, 2))
    eraser.sync().ask("erase", sale=first)
    sync(eraser, desk)
    desk.offline().ask("note", sale=first, text="needs a ramp")
    desk.ask("note", sale=second, text="ring Ada")
    time.sleep(0.1)  # The clocks order that note and the next erasure.
    cluster.must("erase", second)
    desk.online().sync()
    expect(eventually(lambda: "ring Ada" not in str(cluster.export()), 15, 1), "a note outlives the erasure that followed it")
    expect(not eventually(lambda: "needs a ramp" not in str(cluster.export()), 4, 1), "a note that has its receipt is gone")


@mark.fixed("unseen-3")
@mark.parametrize("earlier", ["servers", "eraser"])
def test_an_erasure_spares_a_later_note_beside_programs_that_know_no_datelines(earlier):
    cluster = Cluster(binary=V35) if earlier == "servers" else Cluster.at_format_35()
    clock = () if CONTROL else shifted_clock("+1h")
    eraser = cluster.device("supervisor", "eraser", binary=V35 if earlier == "eraser" else NEW, under=clock)
    desk = cluster.device("supervisor", "desk", binary=NEW)
    sale = eraser.sell(1, ENTRY, customer={"name": "Ada"})["sale"]
    eraser.sync().ask("erase", sale=sale)
    eraser.sync()
    time.sleep(3)  # Hosts go round the erasures once a second.
    desk.sync().ask("note", sale=sale, text="needs a ramp")
    desk.sync()
    expect(not eventually(lambda: "needs a ramp" not in str(cluster.export()), 4, 1), "a note that has its receipt is gone")
