"""Counts the bytes that cross between three regions for each entry, under `daybook bench`."""

import argparse
import os
import time
from pathlib import Path

import network
from backlog import start_load
from cluster import Cluster, node_names
from recorder import health
from regions import RegionalCluster, Regions
from runner import RECOVERY_SECONDS


def measure(cluster: Cluster, regions: Regions, options: argparse.Namespace) -> None:
    cluster.heal()
    cluster.wait_until_serving(RECOVERY_SECONDS)
    cluster.insist("lead", "log1")
    bench = start_load(cluster, options.rate, "--auditors", "0", "--fixed-horizon")
    time.sleep(options.seconds)

    def readings() -> tuple[int, int]:
        return regions.wide_bytes(), health(cluster.address("log1"))["commit_position"]

    for _ in range(options.rounds):
        before = readings()
        time.sleep(options.seconds)
        wide, entries = (now - then for now, then in zip(readings(), before, strict=True))
        sources = {it: health(cluster.address(it))["source"] for it in cluster.projections}
        far = sum(regions.sites[name] != regions.sites[log] for name, log in sources.items())
        print(
            f"{wide // entries} bytes for each of {entries / options.seconds:.0f} entries a second;",
            f"{cluster.leader()} leads, and {far} of {len(sources)} feeds cross regions",
            flush=True,
        )
    bench.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=os.environ.get("DAYBOOK", "daybook"))
    parser.add_argument("--dir", type=Path, required=True, help="a new folder")
    parser.add_argument("--projections", type=int, default=12)
    parser.add_argument("--rate", type=int, default=3000)
    parser.add_argument("--seconds", type=float, default=10, help="of each round")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--no-labels", action="store_true", help="as 0.6.0 needs")
    options = parser.parse_args()
    network.enter()
    options.dir.mkdir(parents=True)
    regions = Regions(node_names(5, options.projections))
    kind = Cluster if options.no_labels else RegionalCluster
    cluster = kind(options.binary, options.dir / "cluster", regions, None)
    try:
        measure(cluster, regions, options)
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
