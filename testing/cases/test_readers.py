"""Readers of the books get past odd rows, and commands past odd states."""

import csv
import os
import shutil
import time
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CLONE, CONTROL, ENTRY, FRIDAY, Cluster, expect, run, sync, until
from cases.rig.disks import noise, small_disk
from cases.rig.rows import penny, text
from cases.test_box_office import shown


def write(device, rows):
    edits = [{"set": key, "value": value, "greatest": True} for key, value in rows.items()]
    for first in range(0, len(edits), 1000):
        device.ask("commit", edits=edits[first : first + 1000])


def without_clock(value):
    """`commit` takes only text, and the seven bytes of the clock that end a plain order's row are none."""
    return value if isinstance(value, str) else bytes.fromhex(value["hex"])[:-7].decode()


def add_upgrades(desk, sale, line, count):
    """Each replaces the one before."""
    rows = {}
    for number in range(count):
        value = "\1\1\1\2\0\0\1" + text(line) + "\0\1" + text("north") + text("entry") + "\1"
        line = f"AAAAAA{number:05x}{desk.tag}"
        rows[f"order/{sale.removeprefix('north/')}/add/{line}"] = value
    write(desk, rows)


@mark.fixed("stress-2")
def test_a_payment_with_a_very_long_cashier_counts_for_its_till_before_and_after_an_archive():
    cluster = Cluster()
    till, office = cluster.device("till"), cluster.device("member")
    model, id = till.sell("model", {**BEER, "price": 1})["sale"].split("/")[-1], f"x~AAAAAA0{till.tag}"
    sync(till, office)
    rows = office.ask("fetch", keys=[f"{book}/fri/main/{model}/" for book in ("order", "stock", "gate/fri/north")])["rows"]
    copies = {row["key"].replace(model, id): without_clock(row["value"]) for row in rows}
    write(till, copies | {f"ledger/fri/main/{id}/": penny(1, not CONTROL)})
    sync(till, office)
    before = office.ask("takings", day="fri", site="north")["takings"]
    assert [(it["till"], it["total"]) for it in before] == [("till", 1)] * 2
    expect(len(str(before)) < 1000, "the takings repeat the whole cashier")
    assert "Archived 2 sales" in cluster.must("archive", "fri.archive", *FRIDAY)
    expect(office.sync().ask("takings", day="fri", site="north")["takings"] == before, "the archive changed the takings")


@mark.fixed("stress-14")
def test_an_archive_and_an_export_name_a_sale_with_a_payment_that_makes_no_sense():
    cluster = Cluster()
    desk = cluster.device("supervisor")
    sale = desk.sell(1, BEER)["sale"]
    key = f"ledger/{sale.removeprefix('north/')}/pay/AAAAAA0{desk.tag}"
    write(desk, {} if CONTROL else {key: "\x7f" * 3})
    unreadable = desk.sync().ask("takings", day="fri", site="north")["unreadable"]
    assert unreadable == (not CONTROL)
    expect(str(cluster.export("ledger")).count(key) == unreadable, "the export does not name the row that the takings leave out")
    said = cluster.must("archive", "fri.archive", *FRIDAY)
    expect(said.count(sale) == unreadable, f"the archive does not name the sale that stays: {said}")


@mark.fixed("stress-13")
def test_an_order_with_many_lines_does_not_multiply_its_holder_or_its_notes():
    cluster, upgrades = Cluster(), 3 if CONTROL else 1000
    desk, holder = cluster.device("supervisor"), {"name": "x" * 16_000}
    sale = desk.sell(1, ENTRY)["sale"]
    heir = desk.sync().ask("transfer", sale=sale, to=holder)["lines"][0]["line"]
    add_upgrades(desk, sale, heir, upgrades)
    write(desk, {f"order/{sale.removeprefix('north/')}/note/n{it}~AAAAAA0{desk.tag}": text("y" * 100) for it in range(1000)})
    desk.sync()
    lines = [line for line in cluster.export()[0]["lines"] if line["line"] != "1"]
    assert len(lines) == upgrades + 1
    expect(len(str(lines)) < 5 << 20, "the order repeats its holder without a bound")
    expect(all(line["holder"] == holder or line["holder_on"] == heir != line["line"] for line in lines), "a line has lost its holder")
    cluster.must("export", "north", "--orders", "orders.csv")
    expect(Path("orders.csv").stat().st_size < 48 << 20, "the CSV repeats the notes without a bound")
    records = list(csv.DictReader(Path("orders.csv").read_text("utf-8-sig").splitlines()))
    expect(records[0]["notes"] and all(it["notes"] or it["broken"] for it in records), "the notes are left out in silence")


@mark.fixed("stress-9")
@mark.parametrize("item", ["season", "s" * 38])
def test_the_largest_reservation_is_confirmed_and_its_key_keeps_its_answer(item):
    cluster, sale = Cluster(), "north/day-number-0/web/1"
    gateway = cluster.gateway()
    office = cluster.office()
    office.ask("set_item", item=item, price=9000, unlimited=True, days=[f"day-no-{day:03}" for day in range(32)])
    office.sync()
    basket = {"sale": sale, "lines": [{"item": item}] * (16 if CONTROL else 256)}
    until(lambda: item in str(gateway.call("/v1/items")))
    status, answer = gateway.call("/v1/reservations", basket)
    assert status == 201, answer
    status, answer = gateway.call("/v1/reservations/confirmations", {"sale": sale}, "key")
    expect(status in (200, 202), f"the confirmation fails: {answer}")
    gateway.stop()
    gateway.start()
    expect(gateway.call("/v1/reservations/confirmations", {"sale": sale}, "key")[1] == answer, "the key has another answer")


def move_all_servers(cluster):
    """The first two steps of "When addresses change", in the runbook."""
    cluster.kill()
    config = cluster.folder / "cluster.toml"
    for number in () if CONTROL else cluster.servers:
        config.write_text(config.read_text().replace(cluster.address(number), cluster.address(10 + number)))
    cluster.restart()


@mark.fixed("upgrade-2")
def test_add_server_keeps_new_addresses_that_a_finalized_cluster_has_yet_to_agree():
    cluster = Cluster()
    move_all_servers(cluster)
    cluster.must("cluster", "add-server", 4, "--address", cluster.address(4), "--no-wait")
    expect(cluster.address(1 if CONTROL else 11) in (cluster.folder / "cluster.toml").read_text(), "the dead addresses are back")
    expect(*cluster.command("cluster", "set-addresses"))


@mark.fixed("upgrade-2")
def test_a_stale_copy_of_the_configuration_takes_the_address_that_was_agreed_since():
    cluster = Cluster()
    config = cluster.folder / "cluster.toml"
    stale = config.read_text()
    config.write_text(stale.replace(cluster.address(3), cluster.address(13)))
    cluster.kill(3)
    cluster.start(3)
    until(lambda: cluster.command("cluster", "set-addresses").worked, 1)
    config.write_text(stale)
    cluster.must("cluster", "show")
    expect(cluster.address(13) in config.read_text(), "the copy keeps a dead address")


@mark.fixed("operator-8")
def test_finalize_names_silent_removed_servers_and_both_of_its_remedies_work():
    cluster = Cluster(spares=[4, 5])
    own_config = shutil.copy(cluster.folder / "cluster.toml", "own.toml")
    if not CONTROL:
        cluster.kill(4, 5)
    for number in (4, 5):
        cluster.must("cluster", "replace", number)
    if not CONTROL:
        worked, said = cluster.command("cluster", "finalize")
        expect(not worked and "remove-server 4" in said and "shut-out 5" in said, said)
        cluster.must("cluster", "shut-out", 5)
        # The operator's file no longer has its address.
        command = cluster.servers[4].command
        command[command.index("--config") + 1] = own_config
        cluster.start(4)
        until(lambda: "is shut out" in cluster.must("cluster", "remove-server", 4), 1)
    expect(*cluster.command("cluster", "finalize"))


@mark.fixed("design-14")
@mark.needs("namespaces")
def test_a_disk_that_fills_again_is_not_covered_by_an_earlier_acknowledgement():
    cluster, disk = Cluster(), small_disk(512)
    cluster.must("cluster", "add-server", 4, "--address", cluster.address(4), "--no-wait")
    cluster.add(4, disk=disk)
    office = cluster.device("member", home="tour")

    def fill():
        cluster.wait_until_well()
        with (disk / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (1 << 20))
        until(
            lambda: office.put("key", noise(100_000)) and (shown(cluster, "unfit_server") or shown(cluster, "unfit_server", "acknowledged"))
        )
        time.sleep(10)

    fill()
    cluster.must("cluster", "acknowledge", shown(cluster, "unfit_server")[0]["id"])
    until(lambda: shown(cluster, "unfit_server", "acknowledged"))
    (disk / "filler").unlink()
    time.sleep(10)
    fill()
    expect(shown(cluster, "unfit_server"), "the second full disk raises no alarm")


APT_GET = """#!/bin/sh
echo "$1" >>calls
if [ "$(grep -c "$1" calls)" -le "$FAILURES" ]; then
  echo "E: $TROUBLE" >&2
  exit 100
fi
"""


def install_with_a_mock_of_apt(trouble, failures):
    """Nothing but the mocks and four plain tools is on its PATH, so the machine's own apt is out of reach."""
    tools = Path("tools").resolve()
    tools.mkdir()
    for name in ("bash", "grep", "sleep", "sort"):
        (tools / name).symlink_to(shutil.which(name))
    mocks = {name: f"#!/bin/sh\necho {says}\n" for name, says in {"id": 0, "dpkg-query": "installed", "cargo": "", "uname": ""}.items()}
    for name, script in (mocks | {"apt-get": APT_GET}).items():
        (tools / name).write_text(script)
        (tools / name).chmod(0o755)
    ran = run("env", f"PATH={tools}", f"TROUBLE={trouble}", f"FAILURES={failures}", CLONE / "scripts/install-prerequisites")
    return ran, Path("calls").read_text().split()


@mark.fixed("apt-lock")
def test_installing_prerequisites_waits_for_apts_locks():
    ran, calls = install_with_a_mock_of_apt("Could not get lock of the mock. It is held by process 1 (apt)", 0 if CONTROL else 2)
    expect(ran.worked and calls[-1] == "install", ran.said)


@mark.fixed("apt-lock")
def test_installing_prerequisites_fails_at_once_for_any_other_trouble():
    ran, calls = install_with_a_mock_of_apt("Could not open lock file of the mock (13: Permission denied)", 2)
    expect(not ran.worked and "Permission denied" in ran.said and calls == ["update"], ran.said)
