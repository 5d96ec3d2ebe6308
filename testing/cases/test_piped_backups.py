"""Backups that leave the machine: through pipes and commands, checked with no cluster, and watched by an alert."""

import os
import subprocess
import time
from pathlib import Path

from pytest import mark

from cases.rig import BEER, NEW, V35, Cluster, eventually, expect, run, spawn, until
from cases.rig.processes import Ran, adopt
from cases.test_operator import pages

# It changes every byte, and undoes itself.
SCRAMBLE = r"LC_ALL=C tr '\000-\377' '\200-\377\000-\177'"


def shell(line: str) -> Ran:
    return run("bash", "-o", "pipefail", "-c", line.replace("seamline ", f"{NEW} "))


def date_of_backup(cluster: Cluster) -> int:
    return max(cluster.status(number)["backed_up_unix_s"] for number in cluster.servers)


def fill(cluster: Cluster) -> None:
    """Adds four megabytes that do not compress, which is far more than a pipe holds."""
    office = cluster.device("operator")
    for group in range(20):
        office.ask("commit", edits=[{"set": f"app/{group}/{row}", "value": os.urandom(400).hex()} for row in range(500)])
    assert office.syncs()
    office.close()


def test_a_backup_goes_through_pipes_and_comes_back_whole() -> None:
    cluster, began_at = Cluster(), int(time.time())
    fill(cluster)
    till = cluster.device("till")
    sale = till.sell(1, BEER)["sale"]
    assert till.syncs() and date_of_backup(cluster) == 0
    till.kill()
    shell(f"seamline backup - --cluster cluster | {SCRAMBLE} >off-site").must()
    expect(began_at <= date_of_backup(cluster) <= time.time(), "the cluster has not noted the backup")
    cluster.must("backup", "--pipe-to", f"{SCRAMBLE} >uploaded")
    cluster.kill()
    for name in ("off-site", "uploaded"):
        expect("intact: 2 scopes" in shell(f"{SCRAMBLE} <{name} | seamline backup --verify -").must(), name)
    shell(f"seamline restore <({SCRAMBLE} <uploaded) <({SCRAMBLE} <off-site) --cluster cluster --into both").must()
    shell(f"{SCRAMBLE} <off-site | seamline restore - --cluster cluster --into new").must()
    cluster.folder = Path("new").resolve()
    for number in cluster.servers:
        cluster.add(number, disk=cluster.folder)
    cluster.wait_until_well()
    cluster.recovery("--accept-losing-edits")
    expect(cluster.confirmed() == {sale} and len(cluster.export("rows")) > 10_000, "rows are lost")


@mark.parametrize("is_large", [False, True])
def test_a_backup_that_is_not_taken_to_its_end_fails_and_does_not_count(is_large: bool) -> None:
    cluster = Cluster()
    if is_large:
        fill(cluster)
    # It reads one byte and lingers, so that a small backup is all in the pipe before that breaks.
    reader = "(dd bs=1 count=1 of=/dev/null 2>/dev/null; sleep 1)"
    worked, said = shell(f"seamline backup - --cluster cluster | {reader}")
    expect(not worked and "pipe was closed" in said and "Backed up" not in said, said)
    for command in (reader, "cat >/dev/null; exit 3", "cat | false | cat", "no-such-uploader"):
        worked, said = cluster.command("backup", "--pipe-to", command)
        expect(not worked and "Backed up" not in said, f"{command}: {said}")
    expect(date_of_backup(cluster) == 0, "a failed backup quiets the alert")


def test_a_damaged_backup_fails_its_check_and_its_restore_leaves_nothing() -> None:
    cluster = Cluster()
    fill(cluster)
    whole = Path(cluster.backup()).read_bytes()
    cluster.kill()
    middle = len(whole) // 2
    flipped = whole[:middle] + bytes([whole[middle] ^ 1]) + whole[middle + 1:]
    for damaged in (b"", b"age-encryption.org/v1\n", whole[:middle], whole[:-1], flipped, whole + whole):
        Path("damaged").write_bytes(damaged)
        for line in ("seamline backup --verify damaged", "seamline restore - --cluster cluster --into new < <(cat damaged)"):
            worked, said = shell(line)
            expect(not worked and "damaged" in said.partition(":")[2].replace("damaged:", ""), f"{line}: {said}")
        expect(not os.listdir("new"), "a failed restore is in the next one's way")


@mark.fixed("field-7")
def test_a_backup_or_a_restore_that_is_terminated_leaves_nothing() -> None:
    cluster = Cluster()
    fill(cluster)
    whole = Path(cluster.backup()).read_bytes()
    config = cluster.folder / "cluster.toml"
    config.write_text(config.read_text() + "\n[tuning]\ncopy_bytes_per_s = 10000\n")
    Path("backups").mkdir()

    def stop(command: subprocess.Popen[bytes]) -> None:
        command.terminate()
        expect(command.wait(60) == 1, "the signal killed the command")

    backup = cluster.begin("backup", "backups/monday")
    until(lambda: os.listdir("backups"))
    stop(backup)
    expect(not os.listdir("backups"), "a draft is left")

    backup = cluster.begin("backup", "--pipe-to", "echo $$ >uploader; cat >/dev/null; touch stored")
    uploader = until(lambda: Path("uploader").exists() and Path("uploader").read_text().strip())
    stop(backup)
    state = Path(f"/proc/{uploader}/stat")
    expect(eventually(lambda: not run("grep", "-qv", ") Z ", state).worked, 60) and not Path("stored").exists(), "half a backup is stored")

    unread = spawn(NEW, "backup", "-", "--cluster", cluster.folder, stdout=subprocess.PIPE)
    assert unread.stdout and unread.stdout.read(1)
    stop(unread)

    restore = adopt(subprocess.Popen([NEW, "restore", "-", "--cluster", cluster.folder, "--into", "new"], stdin=subprocess.PIPE))
    assert restore.stdin
    restore.stdin.write(whole[:-1])
    restore.stdin.flush()
    stop(restore)
    expect(not os.listdir("new"), "scratch files are left")


def test_the_last_release_restores_a_short_backup() -> None:
    cluster = Cluster.at_format_35(spares=[4, 5])
    cluster.kill(4, 5)
    expect("SHORT" in cluster.must("backup", "short", "--accept-missing-edits"), "the backup passes for whole")
    expect(*run(V35, "restore", "short", "--cluster", cluster.folder, "--into", "new"))


@mark.needs("promtool")
def test_the_alert_fires_once_two_scheduled_backups_are_missing() -> None:
    def fires(dates: str, from_hour: int, to_hour: int) -> bool:
        return bool(pages({"seamline_last_backup_timestamp_seconds": dates}, 60 * from_hour, 60 * to_hour, 'alertname="BackupTooOld"'))

    expect(not fires("3600x900", 1, 14) and fires("3600x900", 14, 15), "the alert is early or late")
    expect(fires("900000x120", 1, 2), "a date in the future quiets the alert")
