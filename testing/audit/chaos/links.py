"""Faults of the network. They go on beside those of servers and handhelds."""

import contextlib
import random
import time
from collections.abc import Callable, Iterator

from .servers import DrawnCluster

Covers = Callable[[str, int], bool]


class Links:
    def __init__(self, cluster: DrawnCluster) -> None:
        self.cluster = cluster
        self.network = cluster.network
        self.draw = random.Random(f"{cluster.given.seed}/links")

    def suffer(self, until: float) -> None:
        faults = [self.isolate, self.split, self.part_two, self.cut_one_way, self.delay, self.tear, self.keep_resetting, self.cut_off_site]
        while time.time() < until:
            fault = self.draw.choice(faults)
            with self.cluster.sound_links:
                number = self.draw.choice(list(self.cluster.servers))
                self.cluster.note(f"server{number}", "link fault", fault=fault.__name__)
                fault(number)
            time.sleep(self.draw.uniform(1, 5))

    def linger(self) -> None:
        time.sleep(self.draw.uniform(0.5, 5))

    def cut(self, covers: Covers) -> None:
        with self.network.cut(covers):
            self.linger()

    def of_server(self, number: int) -> Covers:
        return lambda caller, port: caller == f"server{number}" or port == self.cluster.port(number)

    def between(self, one_side: set[int], other_side: set[int]) -> Covers:
        pairs = [pair for one in one_side for other in other_side for pair in ((one, other), (other, one))]
        links = {(f"server{caller}", self.cluster.port(callee)) for caller, callee in pairs}
        return lambda caller, port: (caller, port) in links

    @contextlib.contextmanager
    def hindered(self, lets_pass: Callable[[str, int, bool], bool]) -> Iterator[None]:
        self.network.hindrances.append(lets_pass)
        yield
        self.network.hindrances.remove(lets_pass)

    def isolate(self, number: int) -> None:
        self.cut(self.of_server(number))

    def split(self, number: int) -> None:
        """Handhelds still reach both sides."""
        everyone = set(self.cluster.servers)
        side = {number, *self.draw.sample(sorted(everyone), self.draw.randint(0, 2))}
        self.cut(self.between(side, everyone - side))

    def part_two(self, number: int) -> None:
        self.cut(self.between({number}, {self.draw.choice(sorted(set(self.cluster.servers) - {number}))}))

    def cut_one_way(self, number: int) -> None:
        """The server is either mute or deaf."""
        def lets_pass(caller: str, port: int, is_reply: bool) -> bool:
            is_from_server = (caller == f"server{number}") != is_reply
            while covers(caller, port) and is_from_server == is_mute and lets_pass in self.network.hindrances:
                time.sleep(0.05)
            return True

        covers = self.of_server(number)
        is_mute = self.draw.random() < 0.5
        with self.hindered(lets_pass):
            self.linger()

    def delay(self, number: int) -> None:
        def lets_pass(caller: str, port: int, _is_reply: bool) -> bool:
            time.sleep(delay_s if covers(caller, port) else 0)
            return True

        covers = self.of_server(number)
        delay_s = 2 ** self.draw.uniform(-6, 0)
        with self.hindered(lets_pass):
            self.linger()

    def tear(self, number: int) -> None:
        covers = self.of_server(number)
        with self.hindered(lambda caller, port, _: not covers(caller, port) or random.random() > 0.03):
            self.linger()

    def keep_resetting(self, number: int) -> None:
        for _ in range(self.draw.randint(1, 12)):
            self.network.reset(self.of_server(number))
            time.sleep(self.draw.uniform(0, 0.3))

    def cut_off_site(self, _number: int) -> None:
        site = self.draw.choice(self.cluster.clients).home
        names = {client.name for client in self.cluster.clients if client.home == site}
        self.cut(lambda caller, _: caller in names)
