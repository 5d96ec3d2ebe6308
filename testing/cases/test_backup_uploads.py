"""`backup --pipe-to` with commands that ask on the terminal, or that leave their process group."""

import os
import select
import subprocess
import time
from pathlib import Path

from cases.rig import CONTROL, NEW, Cluster, eventually, expect, run, until
from cases.rig.processes import CLEANUP, adopt
from cases.test_piped_backups import fill
from pytest import mark


@mark.fixed("field-19")
@mark.needs("age")
def test_a_backup_whose_command_asks_for_a_passphrase_ends() -> None:
    cluster = Cluster()
    backup = f"{NEW} backup --cluster {cluster.folder}"
    line = f"{backup} - | age -p >friday.age" if CONTROL else f"{backup} --pipe-to 'age -p >friday.age'"
    keyboard, terminal = os.openpty()
    CLEANUP.callback(os.close, keyboard)
    CLEANUP.callback(os.close, terminal)
    words = ["setsid", "--ctty", "bash", "-c", line if CONTROL else f"exec {line}"]
    command = adopt(subprocess.Popen(words, stdin=terminal, stdout=terminal, stderr=terminal))
    shown, deadline = b"", time.monotonic() + 45
    while command.poll() is None and time.monotonic() < deadline:
        if select.select([keyboard], [], [], 1)[0]:
            shown += os.read(keyboard, 4096)
        elif b"passphrase" in shown:
            os.write(keyboard, b"open sesame\n")
    has_ended = command.poll() is not None
    command.terminate()
    command.wait(60)
    assert not CONTROL or command.returncode == 0, shown
    # To fail at once would do too.
    expect(has_ended, f"the backup still waits after 45 s, and has {'' if b'passphrase' in shown else 'not '}shown the question")


@mark.fixed("field-18")
@mark.parametrize("wrapper", ["timeout 1h", "setsid --fork --wait"])
def test_a_failed_backup_stores_nothing_through_an_upload_that_leaves_its_group(wrapper: str) -> None:
    cluster = Cluster()
    fill(cluster)
    config = cluster.folder / "cluster.toml"
    config.write_text(config.read_text() + "\n[tuning]\ncopy_bytes_per_s = 10000\n")
    # As an object store does, it keeps what it got once its input has ended.
    upload = "sh -c 'cat >draft && mv draft stored'"
    backup = cluster.begin("backup", "--pipe-to", f"cat | {upload}" if CONTROL else f"cat | {wrapper} {upload}")
    until(lambda: Path("draft").exists() and Path("draft").stat().st_size)
    backup.terminate()
    assert backup.wait(60) == 1
    if eventually(Path("stored").exists, 5):
        worked, said = run(NEW, "backup", "--verify", "stored")
        expect(worked, f"the failed backup was stored: {said}")
