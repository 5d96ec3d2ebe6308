"""A restored till's void of a sale that it had corrected."""

import shutil

from cases.rig import BEER, CONTROL, Cluster, expect
from pytest import mark


@mark.fixed("money-10")
@mark.parametrize("role", ["cashier", "supervisor"])
def test_a_restored_tills_void_pays_back_a_tip_that_a_correction_added_or_is_refused(role: str) -> None:
    cluster = Cluster()
    till, inspector = cluster.device(role), cluster.device("inspector")
    sale = till.sell(1, BEER, tender="card")["sale"]
    shutil.copytree(till.sync().close().folder, "copy")
    assert till.open().ask("correct", sale=sale, tip=200)["tenders"] == [{"tender": "card", "amount": 700, "tip": 200}]
    till.sync().close()
    if not CONTROL:
        shutil.rmtree(till.folder)
        shutil.copytree("copy", till.folder)

    void = till.open().sync().attempt("void", sale=sale)
    till.sync()
    tips = inspector.sync().ask("takings", site="north", day="fri")["tips"]
    expect("error" in void or tips == 0, f"the card was charged 700, and the void paid back {void.get('tenders')}: a tip of {tips} stays")
