"""Starts a cluster of real processes, breaks it under load, and checks the record."""

import argparse
import os
import subprocess
import sys
import time
from pathlib import Path

import network
from cleanups import cleaned
from cluster import SPARE, Cluster, node_names
from exposed import ExposedCluster
from nemesis import Nemesis
from power import FrailCluster
from record import HEALED, load
from regions import RegionalCluster, RegionalNemesis, Regions
from storm import Storm
from tempest import Tempest

HERE = Path(__file__).parent
RECOVERY_SECONDS = 120
#: Faults that go on for this long must have a cleanup among them.
CLEANUP_SECONDS = 60


def summon(options: argparse.Namespace) -> Nemesis:
    """With a new cluster that has what its faults need."""
    hosts = node_names(options.logs, options.projections) + [SPARE] * options.exposed
    folder, record = options.dir / "cluster", options.dir / "record"
    draws = (options.seed, options.durations)
    if options.regions:
        cluster = RegionalCluster(options.binary, folder, Regions(hosts), record)
        return RegionalNemesis(cluster, *draws)
    parts = (options.binary, folder, network.Namespaces(hosts), record)
    if options.exposed:
        return Tempest(ExposedCluster(*parts), *draws)
    if options.frail:
        return Storm(FrailCluster(*parts), *draws)
    return Nemesis(Cluster(*parts), *draws)


def torment(nemesis: Nemesis, options: argparse.Namespace) -> list[str]:
    """Causes every fault once, then more until the time is up."""
    cluster = nemesis.cluster
    began = time.monotonic()
    end = began + options.seconds
    time.sleep(2)
    cleanups = [cleaned(cluster)]
    faults = nemesis.named(options.faults)
    for count, fault in enumerate(nemesis.plan(faults)):
        if count >= len(faults) and time.monotonic() > end:
            break
        print(time.strftime("%T"), fault.__name__, flush=True)
        fault()
        cluster.heal()
        cluster.mark(HEALED)
        if not cluster.wait_until_serving(RECOVERY_SECONDS):
            return [f"not every node served {RECOVERY_SECONDS} s after {fault.__name__} healed"]
        cleanups.append(max(cleanups[-1], cleaned(cluster)))
        time.sleep(options.calm)
        if options.upgrade_to:
            nemesis.upgrade_one(options.upgrade_to)
    print("cleanups were seen after", len(set(cleanups)) - 1, "faults")
    lacks_cleanup = cleanups[-1] == cleanups[0] and time.monotonic() - began > CLEANUP_SECONDS
    time.sleep(options.last_calm)
    return ["no cleanup ran during the faults"] * lacks_cleanup


def run(options: argparse.Namespace) -> list[str]:
    """Makes the record, and returns what went wrong outside it."""
    record, nemesis = options.dir / "record", summon(options)
    cluster = nemesis.cluster
    try:
        cluster.heal()
        if not cluster.wait_until_serving(RECOVERY_SECONDS):
            return ["the cluster did not start"]
        if isinstance(nemesis, Tempest):
            nemesis.archives.begin()
        command = [sys.executable, str(HERE / "recorder.py"), *cluster.layout()]
        command += ["--url-file", str(cluster.folder / "admin.url"), "--out", str(record)]
        for name in ("processes", "rate", "seed"):
            command += [f"--{name}", str(getattr(options, name))]
        command += ["--probes"] * options.probes
        recorder = subprocess.Popen(command, stdout=subprocess.PIPE)
        assert recorder.stdout
        problems = torment(nemesis, options) if recorder.stdout.readline() else []
        recorder.terminate()
        if recorder.wait():
            problems.append("the recorder failed")
        elif isinstance(nemesis, Tempest):
            problems += nemesis.archives.check(load(record).log)
        elif isinstance(nemesis, RegionalNemesis):
            problems += nemesis.check(load(record).operations)
    finally:
        cluster.close()
    outputs = (cluster.folder / "output").glob("*.log")
    problems += [f"{it.stem} met a bug" for it in outputs if b"a bug of its own" in it.read_bytes()]
    if isinstance(cluster, FrailCluster):
        print("power cuts undid", cluster.lost_sectors, "sectors")
        problems += ["no power cut met an unsynced write"] * (
            options.frail and not cluster.lost_sectors
        )
    return problems + ["a node ended by itself"] * bool(cluster.deaths)


def add_fault_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", type=Path, default=os.environ.get("DAYBOOK", "daybook"))
    parser.add_argument(
        "--upgrade-to", type=Path, help="a binary; one node gets it after each fault"
    )
    parser.add_argument("--seconds", type=float, default=1800, help="start no fault after this")
    parser.add_argument(
        "--durations", type=float, nargs="+", default=[0.3, 1, 3, 7, 14], help="of a fault"
    )
    parser.add_argument("--calm", type=float, default=5, help="seconds between faults")
    parser.add_argument("--last-calm", type=float, default=0, help="more seconds after the last")
    parser.add_argument(
        "--faults", nargs="+", default=["usual"], metavar="NAME", help="nemesis.py's, or its groups"
    )
    parser.add_argument("--seed", type=int, default=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_fault_options(parser)
    parser.add_argument("--dir", type=Path, required=True, help="a new folder")
    parser.add_argument("--logs", type=int, choices=(3, 5, 7), default=5)
    parser.add_argument("--projections", type=int, default=12)
    parser.add_argument("--slack", default="1", help="see checker.py")
    parser.add_argument("--catch-up-slack", default="0", help="see checker.py")
    parser.add_argument("--judge-all", action="store_true", help="see checker.py")
    parser.add_argument("--processes", type=int, default=3, help="of clients")
    parser.add_argument("--rate", type=float, default=1500, help="see recorder.py")
    parser.add_argument("--frail", action="store_true", help="allows the faults of storm.py")
    parser.add_argument("--exposed", action="store_true", help="and those of tempest.py")
    parser.add_argument("--regions", action="store_true", help="three, with regions.py's faults")
    parser.add_argument("--probes", action="store_true", help="see recorder.py")
    options = parser.parse_args()
    if not network.available():
        raise SystemExit("this needs Linux user and network namespaces, `unshare` and `ip`")
    network.enter()
    options.dir.mkdir(parents=True)
    problems = run(options)
    for problem in problems:
        print("VIOLATION", problem, flush=True)
    command = [sys.executable, str(HERE / "checker.py"), str(options.dir / "record")]
    command += ["--slack", options.slack, "--catch-up-slack", options.catch_up_slack]
    command += ["--one-clock", *["--judge-all"] * options.judge_all]
    checked = subprocess.run(command, check=False)
    sys.exit(1 if problems else checked.returncode)


if __name__ == "__main__":
    main()
