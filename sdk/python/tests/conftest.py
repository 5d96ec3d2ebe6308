"""Devices of the real cluster that scripts/test-sdks starts."""

import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from seamline import Device
from seamline.tickets import random_name

DEADLINE = 120
"""Seconds. Only a failing test waits this long."""

NO_NETWORK = "socks5://nobody:nothing@127.0.0.1:1"
"""A device whose proxy is not there is as offline as one in a field."""


def token(role: str = "member") -> str:
    command = [os.environ["SEAMLINE"], "token", "--cluster", os.environ["SEAMLINE_CLUSTER"]]
    return subprocess.check_output([*command, "--home", "north", "--name", "python", "--role", role], text=True)


@pytest.fixture
def device(tmp_path: Path) -> Iterator[Device]:
    with Device(tmp_path / "device", token=token()) as device:
        yield device


@pytest.fixture(scope="session")
def operator(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Device]:
    with Device(tmp_path_factory.mktemp("operator"), token=token("operator")) as device:
        yield device


@pytest.fixture
def name() -> str:
    """For a test's own keys, item and day, since all share one cluster."""
    return random_name()


def hold(device: Device, prefix: str) -> None:
    device.watch(device.home, prefix)
    device.held(device.home, prefix, DEADLINE)


def pass_on(writer: Device, reader: Device) -> None:
    """Waits until `reader` has all that `writer` committed. `sync` alone would not, if they are at different servers."""
    marker = random_name()
    writer.transact(lambda tx: tx.put("north", marker, "last"))
    writer.sync(DEADLINE)
    give_up_at = time.monotonic() + DEADLINE
    while not reader.fetch("north", keys=[marker]).entries:
        assert time.monotonic() < give_up_at
    reader.sync(DEADLINE)
