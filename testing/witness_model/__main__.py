"""Searches each protocol for what it gives up, and fails unless that is just what `protocols.py` says."""

import argparse
import gc
import sys

from .protocols import PROTOCOLS
from .search import Bounds, search


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m witness_model", description=__doc__)
    parser.add_argument("protocols", nargs="*", default=list(PROTOCOLS), help="by default all")
    parser.add_argument("--groups", type=int, default=2, help="how many the device commits at most")
    parser.add_argument("--stops", type=int, default=1, help="how many closes, kills and power cuts there are at most")
    parser.add_argument("--traces", action="store_true")
    given, failures = parser.parse_args(), 0
    gc.disable()  # Every world is kept to the end anyway.
    for name in given.protocols:
        protocol = PROTOCOLS[name]
        worlds, found = search(protocol, Bounds(given.groups, given.stops))
        expected = sorted({*protocol.gives_up, *(protocol.after_two_stops if given.stops > 1 else ())})
        is_expected = list(found) == expected
        failures += not is_expected
        print(f"{name}: {worlds:,} worlds" + ("" if is_expected else f", and it should give up just {expected}"), flush=True)
        for finding, trace in found.items():
            print(f"    {finding}" + (f"\n        {'; '.join(trace)}" if given.traces or not is_expected else ""), flush=True)
    print(f"{len(given.protocols) - failures} passed, {failures} failed")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
