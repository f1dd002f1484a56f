"""Three regions on one machine, and the faults of whole regions.

Every packet between two regions goes through a relay that delays it. Clients are near every projection.
"""

import itertools
import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import relay
from cluster import PORT, Cluster
from nemesis import Nemesis
from network import Namespaces, ip
from record import HEALED, OK, Operation
from recorder import health

SITES = ("east", "north", "west")
ROUND_TRIPS = {("east", "north"): 0.012, ("east", "west"): 0.03, ("north", "west"): 0.04}
#: The lead waits up to 8 minutes for a site that keeps failing, and a feed up to 2.
HOMECOMING_SECONDS = 600


class Regions(Namespaces):
    """The nodes are dealt out as by `daybook up --sites`."""

    def __init__(self, names: list[str]) -> None:
        super().__init__(names)
        logs = [name for name in names if name.startswith("log")]
        blocks = sorted(SITES[number % 3] for number in range(len(logs)))
        self.sites = dict(zip(names, itertools.chain(blocks, itertools.cycle(SITES)), strict=False))
        for table, ((one, other), seconds) in enumerate(ROUND_TRIPS.items(), 2):
            device = f"{one}-{other}"
            relay.start(device, seconds / 2)
            pairs = list(itertools.product(self.nodes_in(one), self.nodes_in(other)))
            routes = pairs + [(b, a) for a, b in pairs]
            # The faults' rules are added later, and so come first.
            ip(
                [
                    f"link set dev {device} txqueuelen 10000 up",
                    f"route add default dev {device} table {table}",
                    *(f"rule add iif {a} to {self.hosts[b]} table {table}" for a, b in routes),
                ]
            )

    def nodes_in(self, site: str) -> list[str]:
        return [name for name, own in self.sites.items() if own == site]

    def wide_bytes(self) -> int:
        """All that has passed between regions, with the packets' headers."""
        devices = json.loads(subprocess.check_output(["ip", "-json", "-stats", "link"]))
        wide = {f"{one}-{other}" for one, other in ROUND_TRIPS}
        return sum(it["stats64"]["tx"]["bytes"] for it in devices if it["ifname"] in wide)


class RegionalCluster(Cluster):
    """Its nodes know their sites."""

    def __init__(self, binary: Path, folder: Path, network: Regions, record: Path | None) -> None:
        self.regions = network
        command = [str(binary), "init", "--dir", str(folder)]
        for flag, kind in (("--log", "log"), ("--projection", "proj")):
            sites = ((name, site) for name, site in network.sites.items() if name.startswith(kind))
            command += [flag, *(f"{network.hosts[name]}:{PORT}@{site}" for name, site in sites)]
        subprocess.check_output(command)
        super().__init__(binary, folder, network, record)


class Outage(NamedTuple):
    kind: str
    #: The sites that must serve throughout.
    spared: list[str]
    began: float
    ended: float


class RegionalNemesis(Nemesis):
    def __init__(self, cluster: RegionalCluster, seed: int, durations: list[float]) -> None:
        super().__init__(cluster, seed, durations)
        self.regions = cluster.regions
        self.groups["regions"] = [self.lose_region, self.break_link, self.cut_off_region]
        self.outages: list[Outage] = []

    def _leading_site(self) -> str:
        return self.regions.sites[self.cluster.leader()]

    def _hold_outage(self, kind: str, lost: str, begin: Callable[[], None]) -> None:
        self.cluster.mark(kind)
        began = time.monotonic()
        begin()
        self._hold()
        spared = [site for site in SITES if site != lost]
        self.outages.append(Outage(kind, spared, began, time.monotonic()))

    def cut_off_region(self) -> None:
        site = self._leading_site()
        self._hold_outage("cut-off-region", site, lambda: self._split(self.regions.nodes_in(site)))

    def lose_region(self) -> None:
        """The leader's region falls silent, and its machines reboot."""
        site = self._leading_site()
        names = self.regions.nodes_in(site)

        def begin() -> None:
            self._split(names)
            self.cluster.stop(names)
            for name in names:
                self.cluster.forget_marker(name)

        self._hold_outage("lose-region", site, begin)

    def break_link(self) -> None:
        """The leader's region loses one of the others."""
        own = self._leading_site()
        other = next(site for site in SITES if site != own)
        ends = [self.regions.nodes_in(site) for site in (own, other)]

        def begin() -> None:
            self.regions.cut(ends[0], ends[1])
            self.regions.cut(ends[1], ends[0])

        self._hold_outage("break-link", "", begin)

    def go_home(self) -> None:
        """No fault: the lead must come to the preferred site, and each feed from its own."""
        self.cluster.mark(HEALED)
        self.cluster.insist("lead", "--prefer", "east,north")
        sites, began = self.regions.sites, time.monotonic()
        away = set(self.cluster.projections)
        while away or self._leading_site() != "east":
            if time.monotonic() - began > HOMECOMING_SECONDS:
                raise TimeoutError(f"{self.cluster.leader()} leads, and {away} have far sources")
            time.sleep(0.5)
            sources = {it: health(self.cluster.address(it)).get("source", "") for it in away}
            away = {name for name in away if sites.get(sources[name]) != sites[name]}
        print(f"all were home after {time.monotonic() - began:.0f} s")

    def check(self, operations: list[Operation]) -> list[str]:
        """Each spared site must have committed a write that began during the outage."""
        names = {self.cluster.address(name): name for name in self.cluster.projections}
        problems = []
        for (kind, spared, began, ended), site in itertools.product(self.outages, SITES):
            if site not in spared:
                continue
            writes = [
                it
                for it in operations
                if it.tag and it.outcome == OK and self.regions.sites[names[it.address]] == site
            ]
            during = [it.ended for it in writes if began < it.began and it.ended < ended]
            moments = sorted([began, *during, ended])
            pause = max(b - a for a, b in itertools.pairwise(moments))
            print(f"{kind}: {site} made {len(during)} writes, and none for {pause:.2f} s")
            problems += [f"{site} made no write during {kind}"] * (not during)
        return problems
