"""An export from the cluster, once some of its sales are in an archive."""

from pathlib import Path

from cases.rig import BEER, FRIDAY, Cluster, expect
from pytest import mark


@mark.fixed("archived-export")
def test_no_export_leaves_out_archived_orders_in_silence() -> None:
    cluster = Cluster()
    till = cluster.device("till")
    till.sell(1, BEER)
    till.sell(2, BEER, day="sat")
    till.sync()
    cluster.must("archive", "fri.archive", *FRIDAY)

    for book in ("--orders", "--accounts"):
        worked, said = cluster.command("export", "north", "--day", "fri", book, "friday.csv")
        expect(not worked and "--archive" in said and not Path("friday.csv").exists(), f"{book} of an archived day said {said!r}")
        assert "lacks the archived sales of fri:" in cluster.must("export", "north", book, f"all{book}.csv")
        assert "archived" not in cluster.must("export", "north", "--day", "sat", book, f"saturday{book}.csv")
    assert "archived" not in cluster.must("export", "north", "--day", "fri", "--ledger", "ledger.csv")
    assert len(cluster.export(archive="fri.archive")) == 1
