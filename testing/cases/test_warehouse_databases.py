"""The warehouse beside what is usual around PostgreSQL: a pooler, a standby, a publication and a narrow role."""

import shutil
import time
from pathlib import Path
from types import SimpleNamespace

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, run, until
from cases.rig.postgres import Postgres
from cases.rig.warehouse import Pooler, execute, total
from cases.test_warehouse import feed, follow, words
from pytest import mark


@mark.bug("field-11")
def test_a_second_copy_behind_a_pooler_counts_no_payment_twice() -> None:
    cluster = Cluster()
    postgres = Postgres(cluster.network.host)
    pooler = Pooler(postgres, "session" if CONTROL else "transaction")
    till, gateway = cluster.device("till"), feed(cluster)
    for _ in range(2):
        follow(pooler, gateway)
        time.sleep(3)
    for number in range(40):
        till.sell(number, BEER)
        time.sleep(0.1)
    till.sync()
    time.sleep(8)
    assert not CONTROL or until(lambda: total(postgres) == 40 * 500)
    # A follower that refuses the pooler counts nothing twice.
    expect((total(postgres) or 0) <= 40 * 500, f"the till took {40 * 500}, and the view `takings` says {total(postgres)}")


@mark.bug("field-14")
def test_the_tables_catch_up_after_a_failover_although_the_site_is_quiet() -> None:
    cluster = Cluster()
    postgres = Postgres(cluster.network.host)
    till, gateway = cluster.device("till"), feed(cluster)
    follower = follow(postgres, gateway)
    till.sell(1, BEER)
    until(lambda: total(postgres) == 500)
    # This copy is a replica that lacks the last moments.
    run(*postgres.under, postgres.programs / "pg_basebackup", "-h", postgres.host, "-U", "case", "-D", "replica", "-c", "fast").must()
    till.sell(2, BEER)
    until(lambda: total(postgres) == 1000)
    postgres.crash()
    if not CONTROL:
        shutil.rmtree("postgres")
        Path("replica").rename("postgres")
    postgres.start()
    is_level = eventually(lambda: total(postgres) == 1000 or follower.poll() is not None, 90, 1)
    expect(is_level, f"the till took 1000, the tables say {total(postgres)}, and the log has {Path('warehouse.log').read_text()!r}")


@mark.bug("field-22")
def test_the_warehouse_works_in_a_database_that_publishes_all_its_tables() -> None:
    cluster = Cluster()
    postgres = Postgres(cluster.network.host)
    if not CONTROL:
        execute(postgres, "CREATE PUBLICATION everything FOR ALL TABLES")
    cluster.device("till").sell(1, BEER)
    gateway = feed(cluster)
    until(gateway.sales)
    worked, said = run(*words(postgres, gateway), "--once")
    expect(worked and total(postgres) == 500, said)


@mark.bug("field-23")
def test_the_warehouse_works_with_a_role_that_owns_only_its_schema() -> None:
    cluster = Cluster()
    postgres = Postgres(cluster.network.host)
    execute(postgres, "CREATE ROLE finance LOGIN", "CREATE SCHEMA seamline AUTHORIZATION finance")
    if CONTROL:
        execute(postgres, "GRANT CREATE ON DATABASE postgres TO finance")
    cluster.device("till").sell(1, BEER)
    gateway = feed(cluster)
    until(gateway.sales)
    worked, said = run(*words(SimpleNamespace(url=postgres.url.replace("case@", "finance@")), gateway), "--once")
    expect(worked and total(postgres) == 500, said)
