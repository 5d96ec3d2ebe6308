"""The operator's folder, changes of members, the package and the alerts."""

import http.client
import json
import shutil
import time
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CLONE, CONTROL, NEW, OLD, V35, Cluster, Device, Refused, eventually, expect, run, until
from cases.rig.disks import full, move_to_small_disk, no_room_for


@mark.fixed("design-5")
def test_a_restore_beside_an_unreadable_configuration_keeps_its_revocations():
    cluster = Cluster()
    stolen, config = cluster.device("till", "stolen").sync().close(), cluster.folder / "cluster.toml"
    backup = cluster.backup()
    cluster.must("cluster", "revoke", "north/stolen")
    assert stolen.id in config.read_text()
    if not CONTROL:
        config.write_text(config.read_text().replace("\naddress =", "\nadress =", 1))
    try:
        cluster.restore(backup, "--config", "founding.toml")
    except Refused as refusal:
        assert "cluster.toml" in str(refusal)
        return
    stolen.open()
    until(lambda: stolen.status("barred") or stolen.status("synced"))
    expect(eventually(lambda: stolen.status("barred"), 5), "the revoked till is let in again")


@mark.fixed("upgrade-3")
def test_revoking_on_site_does_not_pick_the_replacement_of_a_till_of_the_same_name():
    cluster = Cluster(binary=NEW if CONTROL else OLD)
    stolen = cluster.device("member", "till-1")
    cluster.raise_format()
    honest = Device("replacement").open("--token", cluster.token("till-1", "member")).sync()
    cluster.kill()
    worked, said = cluster.command("cluster", "revoke", "north/till-1", "--on-site")
    if worked:
        assert stolen.id in said or honest.id in said
        expect(stolen.id in said, "the code revokes the honest till")


@mark.fixed("disks-5")
@mark.needs("namespaces")
def test_a_password_that_met_a_full_disk_does_not_open_a_restored_console():
    cluster = Cluster()

    def logs_in(password):
        connection = http.client.HTTPConnection(cluster.servers[1].admin)
        connection.request("POST", "/login", f"password={password}", {"Content-Type": "application/x-www-form-urlencoded"})
        answer = connection.getresponse()
        answer.read()
        connection.request("GET", "/status", headers={"Cookie": answer.getheader("Set-Cookie", "").split(";")[0]})
        return connection.getresponse().status == 200

    assert logs_in((cluster.folder / "console.password").read_text().strip()) and not logs_in("")
    move_to_small_disk(cluster.folder)
    with full(cluster.folder):
        cluster.command("password", under=no_room_for(cluster.folder / "console.password"))  # Not even the room that it frees.
    backup = cluster.backup()
    try:
        cluster.restore(backup)
    except Refused as refusal:
        assert "password" in str(refusal)
        return
    expect(not logs_in(""), "the console takes an empty password")


@mark.fixed("disks-7")
def test_a_narrowed_role_outlives_a_power_cut_at_the_operators_machine():
    """A power cut may take back a rename that no sync has followed."""
    cluster = Cluster(roles='[role.kiosk]\nread = ["@home:order/", "@home:gate/"]\n')
    kiosk, config = cluster.device("kiosk"), cluster.folder / "cluster.toml"

    def reads(prefix):
        return "rows" in kiosk.attempt("fetch", prefixes=[prefix])

    until(lambda: reads("order/"))
    backup, before = cluster.backup(), config.read_text()
    Path("roles.toml").write_text('[role.kiosk]\nread = ["@home:gate/"]\n')
    cluster.command("cluster", "set-roles", "roles.toml", under=["strace", "-f", "-y", "-o", "calls", "-e", "trace=/sync|rename"]).must()
    until(lambda: not reads("order/"))
    calls = [call for call in Path("calls").read_text().splitlines() if str(cluster.folder) in call]
    if not CONTROL and "rename" in calls[-1] and f'{config}"' in calls[-1]:
        config.write_text(before)
    cluster.restore(backup)
    until(lambda: kiosk.syncs() and reads("gate/"))
    expect(not eventually(lambda: reads("order/"), 5), "after a restore the kiosk reads orders again")


@mark.fixed("disks-9")
def test_add_server_can_be_repeated_after_a_full_disk():
    cluster = Cluster()
    words = ["cluster", "add-server", 4, "--address", cluster.address(4), "--no-wait"]
    cluster.command(*words, under=no_room_for(cluster.folder / "server-4.pem"))
    repeat = cluster.command(*words)
    assert repeat.worked or "server-4.pem" in repeat.said
    if repeat.worked:
        cluster.add(4)
        until(lambda: cluster.serves(4) or cluster.servers[4].process.poll() is not None)
        expect(cluster.servers[4].process.poll() is None, Path("server-4.log").read_text())


@mark.fixed("operator-8")
def test_a_raise_strands_no_removed_server_that_has_the_only_copy_of_a_sale():
    cluster = Cluster(is_proxied=True, binary=OLD, north=[2, 3, 4], spares=[5])
    cluster.binary = V35
    till = cluster.device("member", "till")
    till.sell("first", BEER)
    till.sync()
    cluster.split({1, 2, 3, "office"}, {4, 5, "till"})
    sales = {till.sell(id, BEER)["sale"] for id in range(3)}
    assert till.syncs()
    till.kill()
    own_config = shutil.copy(cluster.folder / "cluster.toml", "own.toml")  # The operator's file will lack their addresses.
    for number in (4, 5):
        command = cluster.servers[number].command
        command[command.index("--config") + 1] = own_config
    order = ["cluster", *cluster.network.proxy("office")]
    for number in (4, 5):
        cluster.must(*order, "replace", number)
    if CONTROL:
        cluster.network.split()
        time.sleep(15)
    cluster.raise_format(1, 2, 3)
    cluster.network.split()
    cluster.kill(4, 5)
    cluster.start(4, 5, flags=["--raise-format"])
    expect(eventually(lambda: sales <= cluster.confirmed(), 40, 2), "three received sales never arrive")


@mark.fixed("outside-17")
@mark.needs("namespaces", "useradd")
def test_the_package_makes_its_user_where_the_group_exists():
    etc = Path("root/etc").resolve()
    etc.mkdir(parents=True)
    (etc / "passwd").write_text("root:x:0:0:root:/root:/bin/sh\n")
    (etc / "group").write_text("root:x:0:\n" + ("" if CONTROL else "seamline:x:990:\n"))
    (etc / "login.defs").touch()
    installed = run("env", f"DPKG_ROOT={etc.parent}", "sh", CLONE / "scripts/debian/postinst", "configure")
    assert installed.worked or "group" in installed.said
    expect("seamline:" in (etc / "passwd").read_text() or not installed.worked, "postinst succeeded, and the unit's user does not exist")


def raised(id, kind="ticket_without_stock", instance="one"):
    return f'seamline_alarm_raised{{kind="{kind}",id="{id}",instance="{instance}"}}'


def pages(series, from_minute, to_minute, alerts='severity="page"'):
    """Whether the shipped alerts page anybody in that time, given series with a value for each minute."""
    count = f'count(count_over_time(ALERTS{{alertstate="firing",{alerts}}}[{to_minute - from_minute}m]))'
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [{"expr": count, "eval_time": f"{to_minute}m", "exp_samples": []}],
    }
    Path("test.yml").write_text(json.dumps({"rule_files": [f"{CLONE}/deploy/alerts.yml"], "evaluation_interval": "1m", "tests": [test]}))
    is_quiet, said = run("promtool", "test", "rules", "test.yml")
    assert is_quiet or "got:" in said, said
    return not is_quiet


@mark.fixed("outside-14")
@mark.needs("promtool")
def test_a_second_alarm_of_one_kind_pages():
    first = "_x30" if CONTROL else "1x28 stale"
    series = {raised("first"): first, raised("second"): "_x70 1x300", "seamline_audit_age_seconds": "30x370"}
    expect(pages(series, 70, 360), "a new ticket without stock stood for five hours, and nobody was paged")


@mark.fixed("outside-14")
@mark.needs("promtool")
def test_an_old_alarm_that_another_server_finds_anew_does_not_page():
    series = {
        raised("old", "double_spend", "one"): "1x200 stale",
        'seamline_audit_age_seconds{instance="one"}': "30x200 stale",
        raised("old", "double_spend", "two"): "_x230 1x100",
        'seamline_audit_age_seconds{instance="two"}': "_x201 30x129",
    }
    expect(not pages(series, 100, 320), "an alarm of three hours before paged again")


@mark.fixed("unseen-38")
@mark.needs("promtool")
def test_a_second_alarm_of_one_kind_pages_soon_after_the_first_was_settled():
    second = f"_x{162 if CONTROL else 127} 1x200"
    series = {raised("first"): "1x120 stale", raised("second"): second, "seamline_audit_age_seconds": "30x400"}
    expect(pages(series, 125, 320), "a new ticket without stock stood for three hours, and nobody was paged")


@mark.fixed("unseen-38")
@mark.needs("promtool")
@mark.parametrize("gap", ["stale", "stale _x4"])
def test_an_old_alarm_does_not_page_after_missed_scrapes(gap):
    series = {raised("old"): f"1x200 {gap} 1x200", "seamline_audit_age_seconds": f"30x200 {gap} 30x200"}
    expect(not pages(series, 150, 390), "an alarm of three hours before paged again")


@mark.fixed("unseen-38-gap")
@mark.needs("promtool")
def test_a_second_alarm_of_one_kind_pages_soon_after_a_gap_in_the_audit():
    ages = f"30x128 {30 if CONTROL else 'stale'} 30x270"
    series = {raised("first"): "1x120 stale", raised("second"): "_x137 1x200", "seamline_audit_age_seconds": ages}
    expect(pages(series, 125, 320), "a new ticket without stock stood for three hours, and nobody was paged")


@mark.fixed("unseen-38-gap")
@mark.needs("promtool")
def test_an_alarm_pages_that_takes_the_place_of_another_at_once():
    series = {raised("first"): "1x120 stale", raised("second"): f"_x{160 if CONTROL else 121} 1x200"}
    expect(pages(series, 125, 320), "a new ticket without stock stood for three hours, and nobody was paged")


@mark.fixed("unseen-39")
@mark.needs("promtool")
def test_a_double_spend_fires_its_alert_although_no_audit_finds_it():
    series = {"seamline_double_spends_total": "0x100 1x100", "seamline_audit_age_seconds": f"{300 if CONTROL else 30}x200"}
    expect(pages(series, 100, 200, 'alertname="DoubleSpend"'), "a seam counted a unit in two sales, and no alert fired")


@mark.fixed("outside-15")
@mark.needs("promtool")
def test_a_missed_scrape_does_not_page_for_an_old_failure():
    series = {'seamline_disk_failures_total{job="seamline",instance="one"}': f"0x10 1x200 {1 if CONTROL else 'stale'} 1x100"}
    expect(not pages(series, 100, 300), "a disk failure of three hours before paged again")


@mark.fixed("runbook-9", race=True)
def test_import_works_or_says_what_to_do_once_its_own_device_has_expired():
    cluster = Cluster()
    cluster.must("cluster", "certificate-life", 3600 if CONTROL else 10)
    for item in ("shirt", "cap"):
        worked, said = cluster.load(f"scope,item,stock\nnorth,{item},5\n")
        expect(worked or "reinstate" in said, said)
        time.sleep(13)
