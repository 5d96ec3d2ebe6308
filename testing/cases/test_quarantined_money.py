"""The commands tell what a revoked till took as it was."""

import re

from pytest import mark

from cases.rig import BEER, Cluster, expect, until


@mark.fixed("screen-12")
def test_a_quarantine_tells_a_tip_and_a_correction_that_moves_no_money() -> None:
    cluster = Cluster()
    cluster.load("scope,item,stock,price,currency\nnorth,beer,unlimited,5.00,GBP\n").must()
    till = cluster.device("supervisor")
    until(lambda: till.sync().ask("catalog")["items"])
    wrong = till.sell(1, BEER, tender="cash")["sale"]
    till.sync().offline().sell(2, BEER, tender="card", tip=150)
    till.ask("correct", sale=wrong, tender="card")
    cluster.must("cluster", "revoke", till.id)
    till.online()
    until(lambda: "2 groups" in cluster.must("cluster", "quarantine"), 1)

    said = cluster.must("cluster", "quarantine", till.id)
    expect(re.search(r"takes a tip of 1\.50", said), f"the tip is missing: {said}")
    correction = rf'Correction {wrong}\s+was 5\.00 GBP, tender "cash"\s+is now 5\.00 GBP, tender "card"'
    expect(re.search(correction, said) and "pays out" not in said and "BEWARE" not in said, f"the correction is misread: {said}")
    said = cluster.command("cluster", "discard", till.id).said
    expect(re.search(r"1 Correction.*payments come to 5\.00.*tips come to 1\.50", said, re.DOTALL), f"a discard misreads them: {said}")
