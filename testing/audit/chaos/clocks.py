"""Gives a process a wrong wall clock, if libfaketime is installed. Its monotonic clock stays true."""

import random
from pathlib import Path

LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def draw_skew_s(draw: random.Random) -> int:
    return draw.choice([-5 * 3600, -2, 2, 5 * 3600, 48 * 3600]) if LIBRARY else 0


def wrapper(skew_s: int) -> list[str]:
    """The words to put before a command."""
    return ["env", f"LD_PRELOAD={LIBRARY}", f"FAKETIME={skew_s:+d}", "DONT_FAKE_MONOTONIC=1"] if skew_s else []
