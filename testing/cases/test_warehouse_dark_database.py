"""PostgreSQL on a machine that loses its power, and so closes no connection."""

import subprocess
import time
from pathlib import Path

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, spawn, until
from cases.rig.postgres import Postgres
from cases.rig.warehouse import Remote, total
from cases.test_warehouse import feed, follow
from pytest import mark


@mark.fixed("field-13")
@mark.needs("namespaces")
def test_the_warehouse_resumes_after_a_power_cut_of_its_database_during_a_step() -> None:
    cluster = Cluster()
    postgres = Postgres(cluster.network.host)
    remote = Remote(postgres)
    till, gateway = cluster.device("till"), feed(cluster)
    follower = follow(postgres, gateway)
    till.sell(1, BEER)
    until(lambda: total(postgres) == 500)

    # This lock only holds a step still, so that the cut is sure to fall within one.
    lock = "BEGIN; LOCK seamline.payments; SELECT pg_sleep(100)"
    spawn(postgres.programs / "psql", "-X", "-d", postgres.url, "-c", lock, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    until(lambda: postgres.rows("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
    till.sell(2, BEER)
    until(lambda: postgres.rows("SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
    time.sleep(1)
    if CONTROL:
        postgres.crash()
    remote.cut_power()
    remote.boot()

    till.sell(3, BEER)
    is_level = eventually(lambda: total(postgres) == 1500 or follower.poll() is not None, 140, 1)
    expect(is_level, f"the till took 1500, the tables say {total(postgres)}, and the log has {Path('warehouse.log').read_text()!r}")
