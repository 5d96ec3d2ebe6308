"""What a judge found, and the test of a judge: it must notice when a record is forged."""

import collections
from concurrent.futures import ProcessPoolExecutor
from functools import partial


class Verdict:
    def __init__(self):
        self.checked, self.broken, self.counts = collections.Counter(), collections.defaultdict(list), collections.Counter()

    def expect(self, rule, holds, *evidence):
        self.checked[rule] += 1
        if not holds:
            self.broken[rule].append(repr(evidence))

    def show(self):
        """Returns whether every rule was kept."""
        for rule, count in sorted(self.checked.items()):
            print(f"{count:9} checked, {len(self.broken.get(rule, [])):5} broken: {rule}")
            for evidence in self.broken.get(rule, [])[:3]:
                print(" " * 12 + evidence[:900])
        if self.counts:
            print(dict(sorted(self.counts.items())))
        return not self.broken


def count_broken(read, judge, paths, forge):
    record = read(paths)
    try:
        if forge:
            forge(record)
    except (StopIteration, IndexError, ValueError):
        return None  # The record has nothing of the kind that this forgery falsifies.
    return {rule: len(evidence) for rule, evidence in judge(record).broken.items()}


def catches_all(forgeries, read, judge, paths):
    """Falsifies a record in one way at a time. Each forgery's rules must break more often than in the true record."""
    with ProcessPoolExecutor(4) as pool:
        true, *forged = pool.map(partial(count_broken, read, judge, paths), [None, *forgeries])
    words = []
    for (forge, rules), broken in zip(forgeries.items(), forged):
        is_caught = broken and all(broken.get(rule, 0) > true.get(rule, 0) for rule in rules)
        words.append("caught" if is_caught else "NOT IN THIS RECORD" if broken is None else "MISSED")
        print(f"{words[-1]} {forge.__name__}: {', '.join(sorted(rules))}")
    return set(words) == {"caught"}
