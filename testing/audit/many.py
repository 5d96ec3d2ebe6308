"""Runs `chaos` on many fresh seeds, and keeps the record and the logs of each run that fails."""

import argparse
import secrets
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT = Path(__file__).parents[2] / "scripts/audit"


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("must be 1 or more")
    return int(text)


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--runs", type=positive, default=20)
    parser.add_argument("--jobs", type=positive, default=2, help="how many run side by side; each takes about a core")
    parser.add_argument("--from", dest="first_seed", type=int, default=secrets.randbelow(10**9), help="the first seed (a random one)")
    parser.add_argument("options", nargs="*", metavar="-- OPTION", help="for each run: see `scripts/audit chaos --help`")


def run(given: argparse.Namespace) -> bool:
    def passes(seed: int) -> bool:
        folder = parent / str(seed)
        command = [str(SCRIPT), "chaos", str(folder), "--binary", given.binary, "--seed", str(seed), *given.options]
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if done.returncode:
            print(f"seed {seed} FAILED, in {folder}:\n{done.stdout}", flush=True)
            return False
        checks = sum(int(line.split()[0]) for line in done.stdout.splitlines() if " checked, " in line[:20])
        [disaster] = (line for line in done.stdout.splitlines() if line.startswith("with "))
        print(f"seed {seed} passed {checks} checks, {disaster}", flush=True)
        shutil.rmtree(folder)
        return True

    parent = Path(tempfile.mkdtemp(prefix="seamline-chaos-"))
    with ThreadPoolExecutor(given.jobs) as pool:
        passed = sum(pool.map(passes, range(given.first_seed, given.first_seed + given.runs)))
    print(f"{passed} of {given.runs} runs passed")
    if passed < given.runs:
        return False
    parent.rmdir()
    return True
