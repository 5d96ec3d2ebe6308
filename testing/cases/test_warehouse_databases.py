"""The warehouse beside what is usual around PostgreSQL: a pooler, a standby, a publication and a narrow role."""

import shutil
import time
from pathlib import Path
from types import SimpleNamespace

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, run, until
from cases.rig.postgres import Postgres
from cases.rig.warehouse import Pooler, Standby, execute, total
from cases.test_warehouse import feed, follow, words
from pytest import mark


@mark.fixed("field-11")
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
    until(lambda: postgres.rows("SELECT count(*) FROM seamline.orders") == [[40]], 0.5)
    time.sleep(3)
    expect(total(postgres) == 40 * 500, f"the till took {40 * 500}, and the view `takings` says {total(postgres)}")
    assert not Path("warehouse.log").read_text()


@mark.fixed("field-11")
def test_a_second_copy_with_a_gateway_of_its_own_stands_by_until_the_first_is_killed() -> None:
    cluster = Cluster()
    postgres = Postgres(cluster.network.host)
    pooler, till, gateways = Pooler(postgres, "transaction"), cluster.device("till"), [feed(cluster), feed(cluster, name="spare")]
    first = follow(pooler, gateways[0])
    till.sell(1, BEER)
    until(lambda: total(postgres) == 500)

    def run_of_token() -> str:
        return str(postgres.rows("SELECT token FROM seamline.sites")[0][0].split("-")[0])

    first_run = run_of_token()
    follow(pooler, gateways[1])
    expect(not eventually(lambda: run_of_token() != first_run, 25, 0.2), "the second copy has taken a site that the first still follows")
    first.kill()
    till.sell(2, BEER)
    until(lambda: total(postgres) == 1000, 0.5)


@mark.fixed("field-14")
@mark.parametrize("is_pooled", [False, True])
def test_the_tables_catch_up_after_a_failover_although_the_site_is_quiet(is_pooled: bool) -> None:
    cluster = Cluster()
    postgres = Postgres(cluster.network.host)
    till, gateway = cluster.device("till"), feed(cluster)
    # A pooler keeps its client's connection open through the failover.
    follower = follow(Pooler(postgres, "transaction") if is_pooled else postgres, gateway)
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


@mark.fixed("field-14")
def test_the_warehouse_moves_to_a_promoted_standby_that_lacks_its_last_commit() -> None:
    cluster = Cluster()
    postgres = Postgres(cluster.network.host)
    standby, till = Standby(postgres), cluster.device("till")
    hosts = f"{postgres.host}:5432,{postgres.host}:5433"
    follow(SimpleNamespace(url=f"postgresql://case@{hosts}/postgres?target_session_attrs=read-write"), feed(cluster))
    till.sell(1, BEER)
    until(lambda: total(standby.database) == 500)
    standby.fall_behind()
    till.sell(2, BEER)
    until(lambda: total(postgres) == 1000)
    postgres.crash()
    assert total(standby.database) == 500
    standby.promote()
    expect(eventually(lambda: total(standby.database) == 1000, 90, 1), "the promoted standby still lacks the last sale")


@mark.fixed("pgsslmode")
def test_the_warehouse_does_not_connect_in_the_clear_if_its_environment_requires_tls() -> None:
    cluster = Cluster()
    postgres, gateway = Postgres(cluster.network.host), feed(cluster)
    for mode, reason in [("require", "TLS"), ("verify-full", "TLS"), ("required", "PGSSLMODE")]:
        worked, said = run("env", f"PGSSLMODE={mode}", *words(postgres, gateway), "--once")
        expect(not worked and reason in said and total(postgres) is None, f"with PGSSLMODE={mode} and a database with no TLS: {said!r}")
    run("env", "PGSSLMODE=require", *words(SimpleNamespace(url=f"{postgres.url}?sslmode=disable"), gateway), "--once").must()


@mark.fixed("field-22")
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


@mark.fixed("field-23")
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
