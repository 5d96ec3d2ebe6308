"""A cluster of three or four regions, each site in one of them, and the faults that strike a whole region."""

import random
import time

from ..rig.processes import SCOPES, Server
from ..rig.threads import wait_until
from .history import SITES
from .links import Covers
from .servers import DrawnCluster

REGION_FAULTS = ["kill_region", "cut_off_region", "flap_region"]
REGION_SIZE = 3


class RegionalCluster(DrawnCluster):
    """Through every move, the root's voters stay as far apart as they can, and each other scope's hosts share a region."""

    def lay_out(self, draw: random.Random) -> dict[str, list[int]]:
        count = draw.choice([3, 3, 4])
        self.regions = {number + 1: f"region{number // REGION_SIZE}" for number in range(count * REGION_SIZE)}
        self.placed = dict(zip(SITES, draw.sample(self.region_names(), len(SITES)), strict=True))
        self.placed |= {f"stock{index}": draw.choice(self.region_names()) for index in range(draw.randint(0, 2))}
        voters = [draw.choice(self.numbers_in(region)) for region in draw.sample(self.region_names(), 3)]
        return {"tour": voters} | {scope: self.numbers_in(region) for scope, region in self.placed.items()}

    def may_replace_silent_hosts(self) -> bool:
        """A region has no spare, so a replacement would take a host out of it."""
        return False

    def region_names(self) -> list[str]:
        return sorted(set(self.regions.values()))

    def numbers_in(self, region: str) -> list[int]:
        return [number for number, name in self.regions.items() if name == region]

    def servers_in(self, region: str) -> list[Server]:
        return [self.servers[number] for number in self.numbers_in(region)]

    def draw_hosts(self, scope: str) -> list[int]:
        regions = self.draw.sample(self.region_names(), len(self.region_names()))
        if scope == SCOPES[0]:
            by_region = [self.draw.sample(self.numbers_in(region), REGION_SIZE) for region in regions]
            return [numbers[turn] for turn in range(REGION_SIZE) for numbers in by_region][:3]
        taken = {self.placed[site] for site in SITES if site != scope and scope in SITES}
        self.placed[scope] = next(region for region in regions if region not in taken)
        return self.numbers_in(self.placed[scope])

    def draw_hosts_with(self, scope: str, _newcomer: Server) -> list[int]:
        return self.draw_hosts(scope)

    def options_for_newcomer(self, number: int, victim: Server) -> list[str]:
        self.regions[number] = self.regions.pop(victim.number)
        return ["--region", self.regions[number]]

    def border(self, region: str, with_its_sites: bool) -> Covers:
        """The links that leave a region. Handhelds either reach both sides, or only their own site's."""
        inside = {f"server{number}" for number in self.numbers_in(region)}
        inside |= {client.name for client in self.clients if self.placed[client.home] == region}
        ports = set(map(self.port, self.numbers_in(region)))
        return lambda caller, port: (with_its_sites or caller.startswith("server")) and (caller in inside) != (port in ports)

    def kill_region(self, victim: Server) -> None:
        """A server of another region may be paused meanwhile, and the region's servers start one by one."""
        dead = self.servers_in(self.regions[victim.number])
        for server in dead:
            server.stop()
        time.sleep(self.draw.uniform(1, 8))
        if self.draw.random() < 0.5:
            self.pause(self.draw.choice(self.running()))
        for server in dead:
            time.sleep(self.draw.uniform(0, 1))
            server.start()

    def cut_off_region(self, victim: Server) -> None:
        """Any server may restart meanwhile."""
        with self.network.cut(self.border(self.regions[victim.number], self.draw.random() < 0.5)):
            time.sleep(self.draw.uniform(2, 8))
            if self.draw.random() < 0.5:
                self.kill_briefly(self.draw.choice(self.running()))

    def flap_region(self, victim: Server) -> None:
        """Either the region's uplink comes and goes, or all that reaches its servers does."""
        numbers = self.numbers_in(self.regions[victim.number])
        names = {f"server{number}" for number in numbers}
        ports = set(map(self.port, numbers))
        border = self.border(self.regions[victim.number], with_its_sites=True)
        covers = self.draw.choice([border, lambda caller, port: (caller in names) != (port in ports)])
        for _ in range(4):
            with self.network.cut(covers):
                time.sleep(2 ** self.draw.uniform(-1, 2.3))
            time.sleep(self.draw.uniform(0.2, 1.5))

    def wait_until_placed(self) -> None:
        """Every move has ended, and each scope that is in one region has a copy in another."""
        def is_placed() -> bool:
            charters = self.overview()["charters"]
            kept = {(scope["scope"], self.regions[server.number]) for server in self.running()
                    for scope in server.status().get("scopes", []) if scope["hosted"]}
            is_spread = len({self.regions.get(number) for number in charters[SCOPES[0]]["voters"]}) == 3
            return is_spread and all(set(charters[scope]["voters"]) == set(self.numbers_in(region))
                                     and any(copy == scope and place != region for copy, place in kept)
                                     for scope, region in self.placed.items())

        self.wait_until_repaired()
        wait_until(is_placed, "every scope is in its place, and has a far host")
        self.expect_leaders("before a region goes")

    def forget(self, region: str) -> None:
        """The region is lost. Its scopes' far hosts are in the next region by name."""
        for number in self.numbers_in(region):
            del self.servers[number]
            del self.regions[number]
        heir = min(self.region_names(), key=lambda name: (name < region, name))
        self.placed = {scope: heir if name == region else name for scope, name in self.placed.items()}
