"""Programs that end with their case."""

import contextlib
import glob
import os
import subprocess
from pathlib import Path
from typing import Any, NamedTuple

CLONE = Path(__file__).resolve().parents[3]
NEW = os.environ["SEAMLINE"]
OLD = os.environ["SEAMLINE_OLD"]  # Release 0.1.0.
V34 = os.environ["SEAMLINE_34"]  # Release 0.2.0.
V35 = os.environ["SEAMLINE_35"]  # The last build that served those two, and that had `restore --go-back`.
# Release 0.4.0.
V36 = os.environ.get("SEAMLINE_36") or subprocess.check_output([CLONE / "scripts/build-old-release", "36"], text=True).strip()
# What the running case must undo at its end.
CLEANUP = contextlib.ExitStack()

Json = dict[str, Any]


class Refused(Exception):
    """A program would not start, or would not do what it was asked."""


class Ran(NamedTuple):
    worked: bool
    said: str

    def must(self) -> str:
        if not self.worked:
            raise Refused(self.said)
        return self.said


def adopt(process: subprocess.Popen[Any]) -> subprocess.Popen[Any]:
    CLEANUP.callback(process.wait)
    CLEANUP.callback(process.kill)
    return process


def spawn(*words: object, **options: Any) -> subprocess.Popen[Any]:
    return adopt(subprocess.Popen([str(word) for word in words], stdin=subprocess.DEVNULL, **options))


def run(*words: object) -> Ran:
    process = spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, encoding="utf-8", errors="replace")
    said = "".join(process.communicate(timeout=300)).strip()
    return Ran(process.returncode == 0, said)


def shifted_clock(offset: str) -> list[str]:
    """A command under which a program's clock is wrong by an offset such as `+600d`."""
    [library, *_] = glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/*/*/faketime/libfaketimeMT.so.1")
    return ["env", f"LD_PRELOAD={library}", f"FAKETIME={offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]
