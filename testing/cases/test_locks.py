"""The pass over the fixes of keys, tokens and the built-in roles, and the second fixes of imports and erasing."""

import json
import time
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, NEW, OLD, V34, V35, Cluster, eventually, expect, sync, until
from cases.rig.cluster import SHIPPED_ROLES
from cases.test_nearby import revoke_on_site
from cases.test_operator import pages

STEWARD = '\n[role.steward]\nread = ["south:report/"]\ncreate = ["south:report/*{device}"]\n'


@mark.fixed("locks-1")
def test_a_new_role_does_not_hold_back_what_a_member_had_saved():
    cluster = Cluster(south=[1, 2, 3])
    desk, other = cluster.device("member", "desk", "south"), cluster.device("member", "other", "south")
    key = f"report/1{other.tag}"
    other.put(key)
    desk.ask("watch", prefix="report/")
    sync(other, desk)
    desk.offline().ask("commit", edits=[{"remove": key}])
    sale = desk.sell(1, BEER)["sale"]
    Path("roles.toml").write_text(SHIPPED_ROLES + (STEWARD.replace("report/", "log/") if CONTROL else STEWARD))
    cluster.must("cluster", "set-roles", "roles.toml")
    other.sync()
    assert desk.online().delivers()
    expect(eventually(lambda: sale in other.books(), 15, 1), "a received sale is not in the books")


@mark.fixed("locks-2")
@mark.parametrize("app", [NEW, V34], ids=["35", "34"])
def test_a_member_edits_its_own_row_in_a_scope_where_no_role_creates_it(app):
    cluster = (Cluster if app == NEW else Cluster.for_old_apps)(south=[1, 2, 3], roles=STEWARD)
    desk, key = cluster.device("member", binary=app), "report/total" if CONTROL else "report/summary"
    desk.ask("watch", prefix="report/")
    desk.put(key, "first")
    desk.sync()
    cluster.update()
    desk.update().sync()
    answer = desk.attempt("commit", edits=[{"set": key, "value": "second"}])
    expect("error" not in answer, f"its edit is refused: {answer}")
    sale = desk.sell(1, BEER)["sale"]
    assert desk.delivers()
    expect(eventually(lambda: sale in cluster.confirmed(), 15, 1), "a received sale is not in the books")


@mark.fixed("locks-3")
@mark.parametrize(("name", "typed"), [("İpek Kaya", "ipek kaya"), ("Ayşe YILDIZ", "Ayşe Yıldız"), ("Anna WEISS", "Anna Weiß")],
                  ids=["dot", "surname", "ss"])
def test_an_erasure_finds_a_name_in_mixed_case(name, typed):
    cluster = Cluster()
    till = cluster.device("supervisor")
    sale = till.sell(1, BEER, customer={"name": name})["sale"]
    till.sync()
    said = cluster.command("erase", "--matching", f"name={typed.upper() if CONTROL else typed}").said
    expect(not till.sync().order(sale).get("customer"), f"{name} stays: {said}")


@mark.bug("locks-4")
def test_an_item_of_the_old_release_can_be_given_its_price():
    cluster, seats = Cluster(binary=OLD), "1A 1B 1C 1D" if CONTROL else "1A 1B\n1C 1D"
    cluster.load(f'scope,item,stock,seats\nnorth,hall,,"{seats}"\n').must()
    cluster.raise_format()
    expect(*cluster.load(f'scope,item,stock,seats,price\nnorth,hall,,"{seats}",30.00\n'))


@mark.fixed("locks-5")
@mark.parametrize("way", ["enrols before the restart", "renewed before finalize", "site is cut off"])
def test_a_renewal_costs_an_honest_till_nothing_at_a_restore(way):
    is_early, is_cut = way == "renewed before finalize", way == "site is cut off"
    cluster = Cluster(is_proxied=is_cut, binary=V34 if is_early else NEW, north=[4, 5, 6] if is_cut else [1, 2, 3],
                      spares=[7] if is_cut else [])  # An order needs a majority.
    hosts, backup = cluster.hosts["north"], cluster.backup()

    def renew():
        cluster.network.split({"operator", 1, 2, 3, 7}, {4, 5, 6})
        for number in () if CONTROL else hosts:
            cluster.must("cluster", "renew-server", number, *(cluster.network.proxy("operator") if is_cut else []))
        cluster.heal()

    if way == "enrols before the restart":
        renew()
    till = cluster.device("till", binary=V35 if is_early else NEW)
    sale = till.sell(1, BEER)["sale"]
    till.sync().close()
    if is_early:
        cluster.upgrade(V35)
    if way != "enrols before the restart":
        renew()
    for number in hosts:
        cluster.restart(number)
    if is_early:
        cluster.must("cluster", "finalize")
    time.sleep(4)  # The root's seam records the generations, and any command then copies them into cluster.toml.
    cluster.must("cluster", "show")
    cluster.install()
    cluster.restore(backup)
    till.update()
    if is_early:
        cluster.accept_losses()  # Its backup is of format 34.
    expect(till.syncs(25) and sale in cluster.confirmed(), f"a received sale is not back: {till.status('last_error')}")


@mark.fixed("locks-6")
def test_a_reinstated_till_stays_so_when_a_gate_brings_its_old_code_after_a_restore():
    cluster = Cluster()
    till, gate = cluster.device("till").sync(), cluster.gate(options=cluster.nearby)
    backup = cluster.backup()
    revoke_on_site(cluster, till, gate)
    until(lambda: till.status("barred"))
    if not CONTROL:
        gate.close()
    cluster.must("cluster", "reinstate", till.id)
    until(lambda: not till.status("barred"))
    sale = till.sync().sell(1, BEER)["sale"]
    till.sync().close()
    time.sleep(10 if CONTROL else 0)  # The gate's next check-ins tell it of the reinstatement.
    gate.close().options = []
    cluster.restore(backup)
    assert gate.open().delivers()
    eventually(lambda: "revoked" in cluster.must("cluster", "devices"), 5, 1)
    till.open()
    expect(till.syncs(20) and sale in cluster.confirmed(), f"a received sale is not back: {till.status('last_error')}")


@mark.fixed("locks-7")
def test_an_erasure_binds_the_note_that_an_updated_app_wrote_before_it_heard_of_finalize():
    erase_before_a_note_arrives(NEW)


@mark.bug("locks-7-undated")
def test_an_erasure_binds_the_note_that_an_earlier_release_saved_with_no_date():
    erase_before_a_note_arrives(V35)


def erase_before_a_note_arrives(noter):
    cluster = Cluster(binary=V34)
    desk = cluster.device("supervisor", binary=V35)
    sale = desk.sell(1, BEER, customer={"name": "Ada"})["sale"]
    desk.sync().offline()
    cluster.raise_format()
    if CONTROL:
        desk.online().sync().offline()
    desk.close().binary = noter
    cluster.kill()
    desk.open().offline().ask("note", sale=sale, text="ring Ada")
    desk.close().binary = NEW
    cluster.start()
    cluster.wait_until_well()
    cluster.must("erase", "--matching", "name=Ada")
    desk.open().sync()
    expect(eventually(lambda: "ring Ada" not in json.dumps(cluster.export()), 15, 2), "the note outlives the erasure")


@mark.fixed("locks-8")
@mark.parametrize("price", ["$12.50", "12.50 €"], ids=["dollar", "euro"])
def test_an_unquoted_thousands_separator_shifts_no_price_with_a_currency(price):
    cluster, stock = Cluster(), "2500" if CONTROL else "2,500"
    if cluster.load(f"scope,item,stock,price,notes\nnorth,cap,200,{price},one size\nnorth,shirt,{stock},{price}\n", "--decimals", 2).worked:
        total = cluster.device("till").sell(1, {"item": "shirt"})["total"]
        expect(total == 1250, f"a shirt of 12.50 costs {total}")


@mark.fixed("locks-9")
@mark.needs("promtool")
def test_four_missed_scrapes_do_not_page_for_an_old_failure():
    """The counter's samples are those of `sheets-5`, which must page. Only the epoch tells that the server has not restarted."""
    labels, gap = '{job="seamline",instance="one"}', "1x3" if CONTROL else "stale _x3"
    series = {f"seamline_disk_failures_total{labels}": f"0x10 1x200 {gap} 1x100", f"seamline_counters_epoch{labels}": f"1x211 {gap} 1x100"}
    expect(not pages(series, 200, 300), "a disk failure of three hours before paged again")
    failed_again = series | {f"seamline_disk_failures_total{labels}": f"0x10 1x200 {gap} 2x100"}
    expect(pages(failed_again, 200, 300), "a failure during the gap paged nobody")
    restarted = series | {f"seamline_counters_epoch{labels}": f"1x211 {gap} 7x100"}
    expect(CONTROL or pages(restarted, 200, 300), "a failure at a restart paged nobody")
