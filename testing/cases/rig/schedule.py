"""Which cases are slow, and the order that ends a run soonest. A case that slow.tsv does not list counts as quick."""

from pathlib import Path
from typing import Protocol, TypeVar

SLOW = Path(__file__).parent.parent / "slow.tsv"
SLOW_FROM_S = 10


class Named(Protocol):
    @property
    def nodeid(self) -> str: ...


class Report(Named, Protocol):
    duration: float


Case = TypeVar("Case", bound=Named)


def seconds_of_slow_cases() -> dict[str, int]:
    rows = (line.split("\t") for line in SLOW.read_text().splitlines())
    return {name: int(seconds) for name, seconds in rows}


def quick(cases: list[Case]) -> list[Case]:
    slow = seconds_of_slow_cases()
    return [case for case in cases if case.nodeid not in slow]


def longest_first(cases: list[Case], workers: int) -> list[Case]:
    """Each worker begins with two cases in a row, so the longest ones are each paired with a short one."""
    slow = seconds_of_slow_cases()
    left = sorted(cases, key=lambda case: -slow.get(case.nodeid, 0))
    pairs: list[Case] = []
    for _ in range(min(workers, len(left) // 2)):
        pairs += [left.pop(0), left.pop()]
    return pairs + left


class Stopwatch:
    """A plugin that writes slow.tsv at the end of a run."""

    def __init__(self) -> None:
        self.slow: dict[str, float] = {}

    def pytest_runtest_logreport(self, report: Report) -> None:
        if report.duration >= SLOW_FROM_S:
            self.slow[report.nodeid] = report.duration

    def pytest_sessionfinish(self) -> None:
        SLOW.write_text("".join(f"{name}\t{seconds:.0f}\n" for name, seconds in sorted(self.slow.items())))
