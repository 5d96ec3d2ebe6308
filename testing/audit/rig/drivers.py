"""A driver is the audit itself, run as a program of its own, so that it can lose power with its devices or be on another machine."""

import subprocess
import sys


class Driver:
    def __init__(self, cluster, scenario, disk, *options):
        given = cluster.given
        self.command = [sys.executable, "-m", "audit", "drive", scenario, given.folder, "--binary", given.binary, "--seed", given.seed]
        self.command += ["--cluster", cluster.folder, "--data", disk.path / scenario, *map(str, options)]

    def run(self, phase):
        subprocess.run([*self.command, "--phase", phase], check=True)

    def start_load(self, **how):
        return subprocess.Popen([*self.command, "--phase", "load"], **how)
