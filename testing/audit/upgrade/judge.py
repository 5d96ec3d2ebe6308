"""The rules of `store`, and one more: neither a kill nor a new release makes a device take itself for a restored copy."""

from ..store import judge as store
from ..store.history import read_run

read = store.read


def judge(records):
    verdict, runs = store.judge(records), [read_run(lines) for lines in records]
    by_name = {run.name: run for run in runs}
    for run in runs:
        device, number = run.name.rsplit("-", 1)
        before = by_name.get(f"{device}-{int(number) - 1}")
        if run.holder and before and before.holder and before.ended in ("stop", "kill"):
            verdict.expect("upgrade_is_no_restore", run.holder == before.holder and not run.is_restored, run.name)
    return verdict
