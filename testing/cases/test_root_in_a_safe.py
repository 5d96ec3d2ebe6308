"""Operators' certificates, with which the root key stays in a safe, and what happens when that key is replaced."""

import json
import shutil
from pathlib import Path

from pytest import mark

from cases.rig import ENTRY, FRIDAY, NEW, V35, Cluster, Device, Refused, code_of, eventually, expect, line, result, run, until
from cases.rig.processes import Ran, shifted_clock


def issue(cluster: Cluster, power: str, *more: object) -> str:
    cluster.must("operator", "issue", power, "--power", power, "--into", power, *more)
    return power


def command(folder: str, *words: object) -> Ran:
    return run(NEW, *words, "--cluster", folder)


def lock_away(cluster: Cluster) -> None:
    """Leaves a certificate to run the cluster with, and a link to the root key that leads nowhere."""
    cluster.must("operator", "issue", "ada", "--power", "run", "--devices", 5)
    Path("safe-is-shut").mkdir()
    shutil.move(cluster.folder / "authority.pem", "safe-is-shut")
    (cluster.folder / "authority.pem").symlink_to(Path("safe/authority.pem").resolve())


def enrolment_refusal(token: str) -> str:
    try:
        Device("late").open("--token", token)
    except Refused as refusal:
        return str(refusal)
    return ""


def verdict(gate: Device, sale: dict[str, object]) -> str:
    return str(gate.ask("scan", code=code_of(sale), day="fri")["verdict"])


def test_a_days_work_needs_no_root_key() -> None:
    cluster = Cluster.for_apps_of_35()
    old_gate = cluster.gate("old-gate", binary=V35)
    cluster.upgrade()
    cluster.must("operator", "spare", 4)
    lock_away(cluster)
    cluster.must("status")
    cluster.load("scope,item,stock,price,admits\nnorth,pass,100,45.00,yes\n").must()
    till, gate, lost = cluster.device("till"), cluster.gate(), cluster.device("till", "lost")
    sales = [till.sell(number, line("pass"), codes=True, customer={"name": "Ada"}) for number in (1, 2)]
    expect([verdict(gate, sales[0]), verdict(old_gate, sales[1])] == ["admitted"] * 2, "a gate refuses its ticket")
    old_gate.update()

    cluster.must("cluster", "revoke", "north/lost")
    expect(eventually(lambda: "revoked" in json.dumps(lost.ask("status")), 60), "the lost till is still served")
    cluster.must("cluster", "reinstate", "north/lost")

    worked, said = cluster.command("cluster", "add-server", 5, "--address", cluster.address(5))
    expect(not worked and "operator spare" in said and cluster.address(5) not in cluster.must("cluster", "show"), said)
    cluster.must("cluster", "add-server", 4, "--address", cluster.address(4), "--no-wait")
    cluster.add(4)
    until(lambda: cluster.status(4).get("repaired"))
    cluster.kill(1)
    cluster.must("cluster", "replace", 1)
    del cluster.servers[1]
    cluster.wait_until_well()
    assert till.syncs()
    expect(cluster.confirmed() == {sale["sale"] for sale in sales}, "a sale is lost")
    cluster.must("erase", sales[0]["sale"])
    cluster.must("archive", "fri.archive", *FRIDAY)
    backup = cluster.backup()

    Path("roles.toml").write_text("[role.clerk]\n")
    for words in (["operator", "issue", "bob", "--power", "look"], ["operator", "spare", 6], ["cluster", "renew-server", 2],
                  ["cluster", "add-scope", "east", "--hosts", "2,3,4"], ["cluster", "set-roles", "roles.toml"],
                  ["cluster", "revoke", "north/till", "--on-site"], ["restore", backup, "--into", "new"]):
        worked, said = cluster.command(*words)
        expect(not worked and "needs the root key" in said, f"{words}: {said}")

    Path("safe-is-shut").rename("safe")
    ended = cluster.folder / "operator.pem"
    cluster.restore(backup)
    expect((cluster.folder / "authority.pem").is_symlink(), "the restore has copied the key out of the safe")
    expect(eventually(lambda: cluster.recovery()["stage"] == "whole", 90, 1), "a certificate's devices do not come back")
    Path("ended").mkdir()
    for file in (ended, cluster.folder / "cluster.toml"):
        shutil.copy(file, "ended")
    worked, said = command("ended", "cluster", "show")
    expect(not worked and "restored" in said, said)


def test_a_lesser_certificate_does_its_own_job_and_no_more() -> None:
    cluster = Cluster()
    till = cluster.device("till")
    look, backup = issue(cluster, "look"), issue(cluster, "backup")
    Path("catalog.csv").write_text("scope,item,stock\nnorth,mug,1\n")
    for folder in (look, backup):
        for words in (["status"], ["status", "devices"], *(["cluster", it] for it in ("show", "devices", "quarantine", "recovery"))):
            expect(*command(folder, *words))
        for words in (["token", "--home", "north", "--name", "x"], ["import", "catalog.csv"], ["export", "north", "--orders", "-"],
                      ["cluster", "revoke", till.id], ["cluster", "replace-after", "--never"], ["cluster", "certificate-life", 5],
                      ["operator", "revoke", "0" * 16]):
            worked, said = command(folder, *words)
            expect(not worked and "needs the power `run`" in said and "may still take effect" not in said, f"{words}: {said}")
    worked, said = command(look, "backup", "by-look")
    expect(not worked and "needs the power `backup`" in said, said)
    expect(*command(backup, "backup", "by-backup"))
    expect(until(lambda: cluster.status(1)["backed_up_unix_s"]) and till.syncs(), "the till is barred")


def test_a_revoked_certificate_ends_with_its_unused_tokens_and_names_its_devices() -> None:
    cluster = Cluster()
    stolen = issue(cluster, "run", "--devices", 2)
    tokens = command(stolen, "token", "--home", "north", "--name", "office", "--role", "operator", "--count", 2).must().split()
    worked, said = command(stolen, "token", "--home", "north", "--name", "third")
    expect(not worked and "0 more tokens" in said, said)
    office = Device("office").open("--token", tokens[0])
    assert office.syncs()
    cluster.kill(3)
    said = cluster.must("operator", "revoke", stolen)
    expect(office.id in said and "revoked" in cluster.must("operator", "list"), said)
    for words in (["status"], ["cluster", "show"], ["backup", "file"]):
        worked, said = command(stolen, *words)
        expect(not worked and "has been revoked" in said, f"{words}: {said}")
    expect("revoked" in enrolment_refusal(tokens[1]), "its token still enrols")
    expect(office.syncs(), "a device that it had enrolled is cut off")


def test_a_certificate_is_renewed_in_its_folder_and_follows_no_link_there() -> None:
    cluster = Cluster()
    folder = issue(cluster, "backup")
    cluster.restore(cluster.backup())
    expect(*command(issue(cluster, "backup"), "backup", "after"))
    Path("precious").write_text("kept")
    Path(folder, "cluster.toml").unlink()
    Path(folder, "cluster.toml").symlink_to(Path("precious").resolve())
    worked, said = cluster.command("operator", "issue", "again", "--power", "backup", "--into", folder)
    expect(not worked and "is a link" in said and Path("precious").read_text() == "kept", said)


def test_a_certificate_and_its_tokens_expire() -> None:
    cluster, past = Cluster(), shifted_clock("-3d")
    cluster.command("operator", "issue", "old", "--power", "run", "--days", 2, "--into", "old", under=past).must()
    token = run(*past, NEW, "token", "--home", "north", "--name", "till", "--cluster", "old").must().split()[0]
    worked, said = run(*past, NEW, "cluster", "show", "--cluster", "old")
    expect(not worked and "expired" in said, said)
    expect("expired" in enrolment_refusal(token), "its token outlasts it")


def test_no_certificate_is_issued_before_the_upgrade_is_finalized() -> None:
    cluster = Cluster.at_format_35()
    worked, said = cluster.command("operator", "issue", "ada", "--power", "look")
    expect(not worked and "finalize" in said and not (cluster.folder / "operator.pem").exists(), said)
    cluster.must("cluster", "finalize")
    expect(*command(issue(cluster, "look"), "status"))


@mark.fixed("user-4")
def test_sold_tickets_still_admit_after_the_root_key_is_replaced() -> None:
    cluster = Cluster()
    till, rogue = cluster.device("till"), cluster.device("till", "rogue")
    sales = [till.sell(number, ENTRY, codes=True) for number in (1, 2, 3)]
    assert till.syncs()
    backup = cluster.backup()
    after_the_backup, by_a_revoked_till = till.sell(4, ENTRY, codes=True), rogue.sell(5, ENTRY, codes=True)
    by_the_thief = cluster.device("till", "thief").sell(6, ENTRY, codes=True)
    assert result(by_the_thief) == "confirmed"

    def restore(backup: str, root: str) -> Device:
        old = ["--old-cluster", cluster.folder] if root else []
        if root:
            cluster.folder = Path(root).resolve()
            run(NEW, "init", root, "--config", "founding.toml").must()
        cluster.restore(backup, "--accept-another-cluster", *old)
        cluster.recovery("--accept-losing-edits")
        cluster.must("cluster", "revoke", rogue.id)
        return cluster.gate(f"gate-{root}")

    gate = restore(backup, "second")
    expect(verdict(gate, sales[0]) == "admitted", "a listed ticket is refused")
    expect(verdict(gate, after_the_backup) == "admitted", "a ticket from after the backup is refused")
    expect("admitted" not in (verdict(gate, by_the_thief), verdict(gate, by_a_revoked_till)), "the old root still makes tickets")
    expect(verdict(restore(cluster.backup(), ""), sales[1]) == "admitted", "a later restore forgets the old tills")
    expect(verdict(restore(cluster.backup(), "third"), sales[2]) == "admitted", "a third root forgets the first one's tills")
