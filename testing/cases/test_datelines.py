"""What tills keep of erasures, so that a wrong clock costs no later note."""

import time

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, FRIDAY, Cluster, eventually, expect, sync
from cases.rig.processes import shifted_clock

DATELINES = {"scope": "tour", "prefix": f"$erased/{'fe' * 10}/"}


@mark.fixed("datelines")
def test_erasing_an_archived_day_adds_no_row_to_any_till() -> None:
    cluster = Cluster()
    till = cluster.device("till")
    till.sell_beers(range(0 if CONTROL else 20), customer={"name": "Ada"})
    till.sell("other", BEER)
    till.sell(1, BEER, day="sat", customer={"name": "Ada"})
    till.sync()
    cluster.must("archive", "fri.archive", *FRIDAY)
    cluster.must("erase", "--matching", "name=Ada", "--archive", "fri.archive")
    time.sleep(5)  # Hosts go round the erasures once a second.
    rows = till.sync().ask("read", prefixes=[DATELINES], digest=True)["count"]
    expect(rows == 1, f"a till keeps {rows} datelines, although one erased sale is in the books")


@mark.fixed("datelines")
def test_a_slow_desk_dates_each_note_by_the_erasures_that_it_has_synced_since_its_first() -> None:
    cluster = Cluster()
    eraser = cluster.device("supervisor", "eraser")
    desk = cluster.device("supervisor", "desk", under=() if CONTROL else shifted_clock("-1h"))
    sale = eraser.sell(1, ENTRY, customer={"name": "Ada"})["sale"]
    for text in ("ring Ada", "needs a ramp", "needs a lift"):
        desk.ask("note", sale=sale, text=text)
        desk.sync()
        expect(not eventually(lambda text=text: text not in str(cluster.export()), 3, 1), f"the note {text!r} is gone")
        eraser.sync().ask("erase", sale=sale)
        sync(eraser, desk)
