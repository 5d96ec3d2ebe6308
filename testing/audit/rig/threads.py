"""Doing things side by side, and waiting for them."""

import queue
import threading
import time


def spawn(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def together(jobs):
    """Raises the first failure at once."""
    def attempt(function, *arguments):
        try:
            function(*arguments)
            failures.put(None)
        except Exception as failure:
            failures.put(failure)

    failures = queue.Queue()
    for job in jobs:
        spawn(attempt, *job)
    for _ in jobs:
        if failure := failures.get():
            raise failure


def wait_until(condition, what, limit_s=180):
    deadline = time.time() + limit_s
    while not condition():
        assert time.time() < deadline, f"waited {limit_s} s until {what}"
        time.sleep(0.2)
