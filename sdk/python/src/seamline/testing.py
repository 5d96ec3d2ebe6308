"""A throwaway cluster for an app's tests. docs/testing.md is the guide."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Self

from ._device import Device
from ._waiting import wait_until

PATIENCE = 120
"""Seconds. Only a failing test waits this long."""


class Cluster:
    """Real servers, run by `seamline up`, with the root `tour` and the sites `north` and `south`.

    The command is taken from the variable `SEAMLINE`, or else from the path.
    With one server a receipt means one disk, so that needs `accept_one_disk`.
    """

    def __init__(self, *, servers: int = 3, accept_one_disk: bool = False) -> None:
        self._command = os.environ.get("SEAMLINE", "seamline")
        with ExitStack() as cleanup:
            self._directory = Path(cleanup.enter_context(TemporaryDirectory(prefix="seamline-")))
            up = [self._command, "up", "--supervised", "--dir", str(self._directory), "--servers", str(servers)]
            up += ["--accept-one-disk"] if accept_one_disk else []
            process = subprocess.Popen(up, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            cleanup.callback(process.communicate)  # That closes its input, which stops it, and waits.
            if not (process.stdout and process.stdout.readline()):
                raise RuntimeError("`seamline up` could not start a cluster: its standard error says why")
            self._cleanup = cleanup.pop_all()

    def token(self, name: str, home: str, role: str = "member") -> str:
        """A token, for an app that opens its device by itself."""
        device = ["--name", name, "--home", home, "--role", role]
        return subprocess.check_output([self._command, "token", "--cluster", self._directory, *device], text=True)

    def device(self, name: str, home: str, role: str = "member") -> Device:
        """Enrols and opens a device, which is closed with the cluster. Each needs a name of its own."""
        device = Device(self._directory / "devices" / name, token=self.token(name, home, role))
        self.sync(self._cleanup.enter_context(device))
        return device

    def sync(self, *devices: Device) -> None:
        """With up to three servers, each of these devices then has all that the others had committed. They must be online."""
        for device in devices * 2:
            wait_until(device._raw.sync_with_every_host(), PATIENCE)

    def close(self) -> None:
        """Closes its devices, stops its servers, and deletes their data."""
        self._cleanup.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
