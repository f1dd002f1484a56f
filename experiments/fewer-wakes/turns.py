"""Runs the main job once, and changes the nodes' settings every few seconds, in a shuffled cycle.

Usage: turns.py DAYBOOK RATE TURN_SECONDS CYCLES SETTINGS...

DAYBOOK must be built with one of the patches here. Each of SETTINGS is pairs such as '0=1 7=24'.
A turn's last second is measured. README.md explains what it prints.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from statistics import median
from typing import Any
from urllib.request import urlopen

PORT, WARMUP = int(os.environ.get("PORT", "7400")), 3
PROJECTIONS = os.environ.get("PROJECTIONS", "12")
#: Each hop's node, its total of seconds, and the count to divide that by.
HOPS = [
    ("projection", "projection_proposal_queue", "projection_proposals"),
    ("projection", "projection_proposal_verdict", "projection_proposals"),
    ("leader", "log_draft", "log_accepted"),
    ("leader", "log_replication", "log_accepted"),
    ("follower", "log_sync", "log_syncs"),
    ("follower", "log_rest", "log_syncs"),
]

Totals = dict[str, float]


def wait_for(log: Path, word: str, process: subprocess.Popen[bytes]) -> None:
    while not any(line.startswith(word) for line in log.read_text().splitlines()):
        if process.poll() is not None:
            sys.exit(log.read_text())
        time.sleep(0.005)


def totals(pids: list[int], ports: dict[str, int]) -> Totals:
    found: Totals = defaultdict(float, time=time.monotonic())
    found["stolen"] = int(Path("/proc/stat").read_text().split()[8]) / 100
    for disk in Path("/sys/block").glob("*/stat"):
        found["writes"] += int(disk.read_text().split()[4])
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        with suppress(OSError):
            running, waiting, turns = (task / "schedstat").read_text().split()
            name = (task / "comm").read_text().strip()
            found[f"{name} {task.parent.parent.name}"] += (int(running) + int(waiting)) / 1e9
            found["cpu"] += int(running) / 1000
            found["switches"] += int(turns)
    for role, port in ports.items():
        for line in urlopen(f"http://127.0.0.1:{port}/metrics").read().decode().splitlines():
            if not line.startswith("#"):
                name, value = line.split()
                found[f"{role} {name}"] = float(value)
    return found


def figures(second: Any, before: Totals, after: Totals, projections: list[int]) -> list[float]:
    spent = {name: after[name] - before[name] for name in after}
    rate = max(second["acknowledged_a_second"], 1)
    waits = [second[it][part] for it in ("writes", "lookups") for part in ("median_ms", "p99_ms")]
    costs = [spent[it] / spent["time"] / rate for it in ("cpu", "switches")]
    hops = [
        spent[f"{role} daybook_{hop}_seconds_total"]
        / max(spent[f"{role} daybook_{count}_total"], 1)
        for role, hop, count in HOPS
    ]
    links = [spent[f"network {pid}"] / spent["time"] for pid in projections]
    spread = sum(spent.get(f"sql {pid}", 0) > 0.05 for pid in projections)
    machine = [spent[it] / spent["time"] for it in ("stolen", "writes")]
    return [rate / 1000, *waits, *costs, *machine, median(links), max(links), spread, *hops]


def summary(turns: list[list[float]]) -> str:
    rate, write, write_tail, read, read_tail, *rest = map(median, zip(*turns, strict=True))
    cpu, switches, stolen, disk, links, fullest, spread, *hops = rest
    if write > 100:
        rates = [it[0] for it in turns]
        first = f"{rate:.0f}k ({min(rates):.0f}-{max(rates):.0f})"
    else:
        writes = [it[1] for it in turns]
        first = f"w{write:.2f}/{write_tail:.1f} ({min(writes):.2f}-{max(writes):.1f})"
    return (
        f"{first} r{read:.2f}/{read_tail:.1f} c{cpu:.0f} x{switches:.2f} s{stolen:.1f} "
        f"d{disk / 1000:.1f} n{links * 100:.0f}/{fullest * 100:.0f}+{spread:.0f} "
        + ",".join(f"{it * 1e6:.0f}" for it in hops)
    )


def run(daybook: str, rate: str, turn: int, order: list[str], work: Path) -> None:
    db, settings, measured = work / "db", work / "settings", []
    up = [daybook, "up", f"--dir={db}", f"--base-port={PORT}", f"--projections={PROJECTIONS}"]
    bench = [daybook, "bench", f"--url-file={db}/admin.url", f"--state-dir={work}/model"]
    bench += [f"--rate={rate}", f"--seconds={turn * len(order) + 1}", f"--warmup={WARMUP}"]
    bench += ["--preload=300000", f"--json={work}/run.json", *os.environ.get("FLAGS", "").split()]
    with (work / "up").open("w") as up_log, (work / "bench").open("w") as bench_log:
        environment = os.environ | {"SETTINGS": str(settings)}
        cluster = subprocess.Popen(up, stdout=up_log, stderr=up_log, env=environment)
        try:
            wait_for(work / "up", "ready", cluster)
            with subprocess.Popen(bench, stdout=bench_log, stderr=bench_log) as load:
                wait_for(work / "bench", "running", load)
                began = time.monotonic() + WARMUP
                status = [daybook, "status", f"--config={db}", "--json"]
                nodes = json.loads(subprocess.run(status, capture_output=True, check=False).stdout)[
                    "nodes"
                ]
                pids, ports = [load.pid, *(it["pid"] for it in nodes)], {"projection": PORT}
                for node in (it for it in nodes if it["role"] == "log"):
                    role = "leader" if node["leader"] else "follower"
                    ports[role] = PORT + 99 + int(node["name"].removeprefix("log"))
                time.sleep(max(0, began - time.monotonic()))
                for number, line in enumerate(order, 1):
                    (work / "next").write_text(line)
                    (work / "next").replace(settings)
                    time.sleep(max(0, began + number * turn - 0.9 - time.monotonic()))
                    before = totals(pids, ports)
                    time.sleep(max(0, began + number * turn - 0.1 - time.monotonic()))
                    measured.append((before, totals(pids, ports)))
                    time.sleep(max(0, began + number * turn - 0.01 - time.monotonic()))
        finally:
            cluster.terminate()
            cluster.wait()
    projections = [it["pid"] for it in nodes if it["role"] == "projection"]
    result, turns = json.loads((work / "run.json").read_text())["rounds"][0], defaultdict(list)
    for number, (line, ends) in enumerate(zip(order, measured, strict=True), 1):
        second = result["timeline"][WARMUP + number * turn - 1]
        turns[line].append(figures(second, *ends, projections))
    print(f"rate {rate}: wrong {result['wrong']['count']} failed {result['failed']}")
    for line in sorted(turns):
        print(f"[{line}] {summary(turns[line])}")


def main() -> None:
    daybook, rate, turn, cycles, *lines = sys.argv[1:]
    order = [line for _ in range(int(cycles)) for line in random.sample(lines, len(lines))]
    with tempfile.TemporaryDirectory() as work:
        run(daybook, rate, int(turn), order, Path(work))


if __name__ == "__main__":
    main()
