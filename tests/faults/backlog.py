"""Times promise 5 under `daybook bench`, whose backlogs are far longer than the recorder's."""

import argparse
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import catch_up
import network
import safety
from checker import report
from cleanups import cleaned
from cluster import Cluster, node_names
from findings import Findings, Rule
from history import History
from nemesis import Nemesis
from record import HEALED, Writer, load
from recorder import health, watch
from runner import RECOVERY_SECONDS

BEHIND = 400_000


def third_failure(cluster: Cluster) -> None:
    """An emptied projection is paused as it refills, until it is far behind. Cleanup runs meanwhile."""
    name, leader = cluster.projections[-1], cluster.address(cluster.leader())
    cluster.mark("third-failure", [name])
    cluster.stop([name])
    cluster.wipe(name)
    cluster.start(name)
    while not (page := health(cluster.address(name))).get("rebuild"):
        if page.get("state") == "serving":
            print("it was never seen copying", flush=True)
            break
        time.sleep(0.01)
    fall_behind(cluster, name, leader)


def far_behind(cluster: Cluster) -> None:
    cluster.mark("far-behind")
    fall_behind(cluster, cluster.projections[-1], cluster.address(cluster.leader()))


def fall_behind(cluster: Cluster, name: str, replica: str) -> None:
    cluster.send(name, signal.SIGSTOP)
    goal, deadline = health(replica)["commit_position"] + BEHIND, time.monotonic() + 120
    while health(replica).get("commit_position", 0) < goal:
        if time.monotonic() > deadline:
            raise SystemExit("the load has stopped")
        time.sleep(0.1)


def start_load(cluster: Cluster, rate: int, *flags: str) -> subprocess.Popen[bytes]:
    command = [str(cluster.binary), "bench", "--url-file", str(cluster.folder / "admin.url")]
    command += ["--state-dir", str(cluster.folder / "bench"), "--rate", str(rate)]
    command += ["--seconds", "1200", "--preload", "200000", "--connections", "300", *flags]
    output = cluster.folder / "output" / "bench.log"
    with output.open("w") as file:
        bench = subprocess.Popen(command, stdout=file, stderr=file)
    while "running for up to" not in output.read_text():
        if bench.poll() is not None:
            raise SystemExit(f"the load did not start: {output.read_text()}")
        time.sleep(0.2)
    return bench


def run(cluster: Cluster, record: Path, options: argparse.Namespace) -> None:
    nemesis = Nemesis(cluster, options.seed, [])
    faults = [nemesis.wipe_six, nemesis.kill_all]
    faults += [lambda: far_behind(cluster), lambda: third_failure(cluster)]
    cluster.heal()
    cluster.wait_until_serving(RECOVERY_SECONDS)
    bench, stop, out = (
        start_load(cluster, options.rate),
        threading.Event(),
        Writer(record, "samples"),
    )
    watchers = [
        threading.Thread(target=watch, args=(cluster.address(name), out, stop), daemon=True)
        for name in cluster.names
    ]
    for watcher in watchers:
        watcher.start()
    time.sleep(options.calm)
    before = cleaned(cluster)
    for fault in faults * options.rounds:
        fault()
        cluster.heal()
        cluster.mark(HEALED)
        if not cluster.wait_until_serving(RECOVERY_SECONDS):
            raise SystemExit("not every node served again")
        time.sleep(options.calm)
    stop.set()
    for watcher in watchers:
        watcher.join()
    out.close()
    bench.kill()
    if cleaned(cluster) <= before:
        raise SystemExit("no cleanup ran during the faults; give it more --rounds")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=os.environ.get("DAYBOOK", "daybook"))
    parser.add_argument("--dir", type=Path, required=True, help="a new folder")
    parser.add_argument("--projections", type=int, default=12)
    parser.add_argument("--rate", type=int, default=25_000, help="writes a second")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--calm", type=float, default=8, help="seconds between faults")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    network.enter()
    record = options.dir / "record"
    record.mkdir(parents=True)
    namespaces = network.Namespaces(node_names(5, options.projections))
    cluster = Cluster(options.binary, options.dir / "cluster", namespaces, record)
    try:
        run(cluster, record, options)
    finally:
        cluster.close()
    findings = Findings()
    history = History(load(record), findings)
    safety.monotonic(history, findings)
    catch_up.within_bound(history, findings, slack=0)
    report(findings, (Rule.MONOTONIC, Rule.CATCH_UP), show=10)
    sys.exit(1 if findings.violations or cluster.deaths else 0)


if __name__ == "__main__":
    main()
