"""A forked child cannot harm its parent's device."""

import subprocess
import sys
from pathlib import Path

from conftest import DEADLINE, token

EDITS_IN_A_CHILD = """
import gc, os, sys
from seamline import Device, errors

def fails(call, kind):
    try:
        call()
    except kind:
        return True
    return False

def edit():
    device.transact(lambda tx: tx.add("north", "forks", 1))

device = Device(sys.argv[1], token=sys.argv[2])
device.set_offline(True)
edit()
wait, go = os.pipe()
if not os.fork():
    os.read(wait, 1)
    assert all(fails(call, errors.Misuse) for call in (edit, device.status, device.close, lambda: Device(sys.argv[1])))
    del device
    gc.collect()
    sys.exit()
edit()
os.write(go, b".")
assert os.wait()[1] == 0
assert fails(lambda: Device(sys.argv[1]), errors.Storage)
edit()
device.close()
with Device(sys.argv[1], proxy="socks5://127.0.0.1:1") as device:
    assert (device.status().outbox_groups, device.status().restored) == (3, False)
"""

OPENS_IN_A_CHILD = """
import os, sys
from seamline import Device

if not os.fork():
    with Device(sys.argv[1], token=sys.argv[2]) as device:
        device.transact(lambda tx: tx.add("north", "forks", 1)).received()
    sys.exit()
assert os.wait()[1] == 0
"""


def test_every_call_in_a_forked_child_fails_and_the_parent_loses_nothing(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-c", EDITS_IN_A_CHILD, tmp_path, token()], check=True, timeout=DEADLINE)


def test_a_child_that_was_forked_after_the_import_opens_its_own_device(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-c", OPENS_IN_A_CHILD, tmp_path, token()], check=True, timeout=DEADLINE)
