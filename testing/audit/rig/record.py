"""The two ways to record what clients are sent and give back."""

import gzip
import json
import threading
import time
import zlib


class Recorder:
    """One clock for all. A request is noted before it is sent, and an answer after it has come."""

    def __init__(self, path):
        self.file, self.lock = gzip.open(path, "wt", 1), threading.Lock()

    def note(self, who, what, **fields):
        with self.lock:
            now = time.monotonic()
            if not self.file.closed:
                self.file.write(json.dumps({"at": now, "who": who, "what": what, **fields}) + "\n")
            return now

    def close(self):
        with self.lock:
            self.file.close()


class RunRecorder:
    """The record of one run of one device. Each line is flushed, since the driver may lose power too."""

    def __init__(self, path):
        self.file, self.lock = gzip.open(path, "wb", 4), threading.Lock()

    def note(self, direction, line):
        with self.lock:
            self.file.write(json.dumps([time.time(), direction, line], separators=(",", ":")).encode() + b"\n")
            self.file.flush()


def read_lines(path):
    """A file may end anywhere, if its driver was killed."""
    text = zlib.decompressobj(31).decompress(path.read_bytes())
    return [json.loads(line) for line in text.split(b"\n")[:-1]]
