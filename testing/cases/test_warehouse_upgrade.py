"""Tables that release 0.4.0 made."""

import subprocess

from cases.rig import BEER, FRIDAY, NEW, V36, Cluster, Gateway, run, spawn, until
from cases.rig.postgres import Postgres
from cases.rig.warehouse import execute, total
from cases.test_warehouse import words


def test_old_tables_keep_their_rows_views_and_grants_and_are_mended() -> None:
    cluster = Cluster(binary=V36)
    postgres, desk = Postgres(cluster.network.host), cluster.device("supervisor")
    gateway = Gateway(cluster.address(201), cluster.token("feed", "follower"), V36)
    old = [V36, *words(postgres, gateway)[1:]]
    follower = spawn(*old, stderr=subprocess.DEVNULL)
    desk.sell("friday", BEER)
    sale = desk.sell("saturday", BEER | {"count": 3}, day="sat")["sale"]
    desk.ask("refund", sale=sale, places=[1], day="sun")
    until(lambda: total(postgres) == 1500)
    cluster.must("archive", "fri.archive", *FRIDAY)
    until(lambda: postgres.rows("SELECT * FROM seamline.archived_days"))
    follower.terminate()
    follower.wait()
    execute(
        postgres,
        "CREATE ROLE analyst",
        "GRANT SELECT ON seamline.takings TO analyst",
        "CREATE VIEW report AS SELECT o.*, t.total FROM seamline.orders o JOIN seamline.takings t USING (site, day)",
        # As two copies did behind a pooler.
        "INSERT INTO seamline.payments SELECT * FROM seamline.payments WHERE day = 'sat'",
        "CREATE PUBLICATION everything FOR ALL TABLES",
    )

    assert "upgrade that gateway" in run(*words(postgres, gateway), "--once").said
    gateway.stop()
    gateway.binary = NEW
    gateway.start()
    assert not run(*words(postgres, gateway), "--once").must()
    assert postgres.rows("SELECT day, total FROM seamline.takings ORDER BY 1") == [["fri", 500], ["sat", 1500], ["sun", -500]]
    assert postgres.rows("SELECT day, total FROM report ORDER BY 1") == [["fri", 500], ["sat", 1500]]
    assert postgres.rows("SELECT * FROM seamline.archived_days") == [["north", "fri", False]]
    assert postgres.rows("SELECT sale, amount FROM seamline.copies") == [[sale, -500]]
    assert postgres.rows("SELECT has_table_privilege('analyst', 'seamline.takings', 'SELECT')") == [[True]]

    desk.sell("later", BEER, day="sun")
    desk.sync()
    until(lambda: any("/later~" in it["sale"] for it in gateway.sales()))
    assert not run(*old, "--once").worked and total(postgres) == 1500
    run(*words(postgres, gateway), "--once").must()
    assert total(postgres) == 2000

    execute(postgres, "UPDATE seamline.version SET number = 3")
    assert "takes a later release" in run(*words(postgres, gateway)).said
