"""Turns the marks of pytest.ini into verdicts, picks cases by id, and cleans up after each."""

import os
import shutil
import signal

import pytest

from cases.rig import CLONE, CONTROL, Bug, schedule
from cases.rig.processes import CLEANUP
from cases.rig.verdict import give_up


def pytest_addoption(parser):
    parser.addoption("--case", action="append", default=[], help="run only the cases of this bug")
    parser.addoption("--control", action="store_true", help="leave each bug's trigger out, so that every case must pass")
    parser.addoption("--quick", action="store_true", help="leave out the cases that slow.tsv lists")
    parser.addoption("--list-slow", action="store_true", help="write slow.tsv again, from this run's times")


def pytest_configure(config):
    if config.getoption("list_slow") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(schedule.Stopwatch())
    signal.signal(signal.SIGTERM, signal.default_int_handler)


def ids_of(item):
    return {id for mark in item.iter_markers() if mark.name in ("bug", "fixed") for id in mark.args}


def pytest_collection_modifyitems(config, items):
    if wanted := set(config.getoption("case")):
        if unknown := wanted.difference(*map(ids_of, items)):
            raise pytest.UsageError(f"no case has the id {', '.join(sorted(unknown))}")
        items[:] = [item for item in items if wanted & ids_of(item)]
    workers = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    items[:] = schedule.quick(items) if config.getoption("quick") else schedule.longest_first(items, workers)
    for item in items:
        if (mark := item.get_closest_marker("bug")) and not CONTROL:
            item.add_marker(pytest.mark.xfail(reason=", ".join(mark.args), raises=Bug, strict=not mark.kwargs.get("race")))


def has(thing):
    if thing == "namespaces":
        return "CASES_APART" in os.environ
    return (CLONE / thing).exists() if "/" in thing else shutil.which(thing)


def pytest_runtest_setup(item):
    if missing := [thing for mark in item.iter_markers("needs") for thing in mark.args if not has(thing)]:
        give_up(f"this case needs {', '.join(missing)}")


@pytest.fixture(autouse=True)
def own_folder(tmp_path, monkeypatch):
    """A case runs in a folder of its own. pytest shows the ends of its logs if it fails."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setenv("no_proxy", "*")
    with CLEANUP:
        yield
    for log in sorted(tmp_path.glob("*.log")):
        print(f"== {log.name}", *log.read_text(errors="replace").splitlines()[-8:], sep="\n")
    shutil.rmtree(tmp_path)
