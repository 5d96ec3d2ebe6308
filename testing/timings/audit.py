#!/usr/bin/env python3
"""Shows how far the console's audit lags behind trade, in a folder that run.py has filled."""

import argparse
import os
import time
from contextlib import ExitStack
from pathlib import Path

from festival import Festival, http

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=Path)
parser.add_argument("--items", type=int, default=20_000)
parser.add_argument("--rate", type=int, default=14_600)
parser.add_argument("--trade-s", type=int, default=45)
parser.add_argument("--seamline", type=Path, default=Path(__file__).parent / "../../target/release/seamline")
arguments = parser.parse_args()


def console_cpu_s():
    servers = Path(f"/proc/{festival.up.pid}/task/{festival.up.pid}/children").read_text().split()
    threads = [path.read_text().split() for server in servers for path in Path(f"/proc/{server}/task").glob("*/stat")]
    return sum(int(fields[13]) + int(fields[14]) for fields in threads if fields[1] == "(admin)") / os.sysconf("SC_CLK_TCK")


def look():
    time.sleep(3)
    return http(f"{festival.console}/api/attention", festival.password)


with ExitStack() as stack:
    festival, began = Festival(arguments.folder.resolve(), arguments.seamline.resolve(), stack), time.monotonic()
    while look()["coverage"]["audit_age_ms"] is None:
        pass
    print(f"The whole pass took {time.monotonic() - began:.0f} s.", flush=True)
    trade, ages, cpu_before = festival.trade(arguments.items, arguments.rate, arguments.trade_s), [], console_cpu_s()
    while trade.poll() is None:
        attention = look()
        ages.append(attention["coverage"]["audit_age_ms"])
    print(f"{trade.stdout.read()}The audit's age, in ms: {ages}")
    print(f"Alarms: {attention['alarm_count']}. The console's processor time: {console_cpu_s() - cpu_before:.0f} s.")
