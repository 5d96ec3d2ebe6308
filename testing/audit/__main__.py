"""Checks Seamline's promises from outside, through its public interfaces alone. testing/audit/README.md has the guide."""

import argparse
import gc
import importlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import many, soak
from .box_office import run as box_office
from .chaos import run as chaos
from .crowd import run as crowd
from .dark import run as dark
from .power import devices as power_devices, run as power
from .put_away import run as put_away
from .restore import run as restore
from .store import devices as store_devices, run as store
from .tickets import run as tickets
from .upgrade import devices as upgrade_devices, migration, run as upgrade
from .verdict import Verdict, catches_all

SCENARIOS = {"upgrade": upgrade, "restore": restore, "chaos": chaos, "tickets": tickets, "store": store, "crowd": crowd, "power": power,
             "soak": soak, "migration": migration, "box_office": box_office, "dark": dark, "put_away": put_away}
DRIVERS = {"store": store_devices, "power": power_devices, "upgrade": upgrade_devices}
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", Path(__file__).parents[2] / "target")).resolve()


def records(folders):
    """For each scenario that left a record in these folders: its judge, its forgeries, and the record's parts."""
    for name in SCENARIOS:
        if paths := [path for folder in folders if (path := folder / f"{name}.record").exists()]:
            print(f"-- the record of {name}")
            yield *(importlib.import_module(f".{name}.{part}", __package__) for part in ("judge", "forgeries")), paths


def judge_records(folders):
    gc.disable()  # The whole history is kept to the end anyway.
    return [judge.judge(judge.read(paths)).show() for judge, _, paths in records(folders)]


def all_of_some(results):
    return all(results) if results else sys.exit("There is no record there. Name the folder of an earlier run.")


def judge(given):
    return all_of_some(judge_records(given.folders))


def forge(given):
    def is_caught(judge, forgeries, paths):
        read = getattr(forgeries, "read", judge.read)
        chosen = forgeries.for_record(read(paths)) if hasattr(forgeries, "for_record") else forgeries.FORGERIES
        return catches_all(chosen, read, judge.judge, paths)

    return all_of_some([is_caught(*parts) for parts in records(given.folders)])


def run(given):
    given.folder.mkdir(parents=True)
    verdict = Verdict()
    given.scenario.run(given, verdict)
    return all([verdict.show(), *judge_records([given.folder])])


def drive(given):
    given.record = given.folder / f"{given.scenario}.record"
    for folder in (given.data, given.record):
        folder.mkdir(parents=True, exist_ok=True)
    DRIVERS[given.scenario].drive(given)
    return True


def short(given):
    def passes(name):
        options = ["--no-mounts", "--binary", given.binary, "--seed", given.seed, *SCENARIOS[name].SHORT, "--sdks", *given.sdks]
        done = subprocess.run([sys.executable, "-m", "audit", name, folder / name, *options], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        checks = sum(int(line.split()[0]) for line in done.stdout.splitlines() if " checked, " in line[:20])
        print(f"{name} FAILED, in {folder / name}:\n{done.stdout}" if done.returncode else f"{name} passed {checks} checks", flush=True)
        return done.returncode == 0

    folder = Path(tempfile.mkdtemp(prefix="seamline-audit-"))
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 2)) as pool:
        has_passed = all(list(pool.map(passes, SCENARIOS)))
    has_passed &= forge(argparse.Namespace(folders=[chaos.SAMPLE]))
    if has_passed and not given.keep:
        shutil.rmtree(folder)
    elif has_passed:
        print(f"The records are in {folder}.")
    return has_passed


def parse():
    def add(commands, name, about, **defaults):
        command = commands.add_parser(name, help=about.splitlines()[0], description=about)
        command.set_defaults(**defaults)
        return command

    def add_binary_and_seed(command):
        command.add_argument("--binary", type=Path, default=TARGET / "release/seamline")
        command.add_argument("--seed", default="1", help="fixes the draws, but not the timing")

    def add_sdks(command, default):
        command.add_argument("--sdks", nargs="*", choices=["python", "kotlin"], default=default, help="JSON lines stand in for the others")

    parser = argparse.ArgumentParser(prog="scripts/audit", description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    command = add(commands, "short", "Every scenario for half a minute, with few devices and no mounts.", act=short)
    add_binary_and_seed(command)
    add_sdks(command, [])
    command.add_argument("--keep", action="store_true", help="keep the records even if all pass")
    command = add(commands, "many", many.__doc__, act=many.run)
    command.add_argument("--binary", type=Path, default=TARGET / "release/seamline")
    many.add_options(command)
    for name, scenario in SCENARIOS.items():
        command = add(commands, name, scenario.__doc__, act=run, scenario=scenario, target=TARGET)
        command.add_argument("folder", type=Path, help="a new one, for the disks and the record")
        command.add_argument("--no-mounts", dest="may_mount", action="store_false", help="no disk fills, and a power cut is only a kill")
        add_binary_and_seed(command)
        add_sdks(command, ["python", "kotlin"])
        scenario.add_options(command)
    for act, about in ((judge, "Judges the records of an earlier run."), (forge, "Shows that the judges notice when those records are forged.")):
        add(commands, act.__name__, about, act=act).add_argument("folders", type=Path, nargs="+", help="one from each machine of devices")
    drivers = add(commands, "drive", "Runs only a scenario's devices, for a cluster on other machines.").add_subparsers(required=True, metavar="SCENARIO")
    for name, devices in DRIVERS.items():
        command = add(drivers, name, devices.__doc__, act=drive, scenario=name)
        command.add_argument("folder", type=Path, help="for the record, on a disk that no fault touches")
        command.add_argument("--phase", choices=["stock", "load", "settle", "final"], required=True)
        command.add_argument("--cluster", required=True, help="from `seamline init`, with the scopes tour, east and west, and north for `power`")
        command.add_argument("--data", type=Path, required=True, help="for the devices' disks")
        command.add_argument("--name", default="d", help="letters that no other machine uses")
        add_binary_and_seed(command)
        devices.add_options(command)
    return parser.parse_args()


if __name__ == "__main__":
    given = parse()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that it ends what it started.
    sys.exit(not given.act(given))
