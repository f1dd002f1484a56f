"""Runs the main job on a new cluster for each variant, and says where the cores' time went.

Usage: threads.py TOOL VARIANT...

A variant is a list of NAME=VALUE. Those in `DEFAULTS` set up the run, and the rest go into the
nodes' environment. Each kind of thread is shown as: cores running + cores waiting to run, and
thousands of turns on a core each second. With `cores=N`, each projection is held to N cores, and the
log replicas to the rest.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

DEFAULTS = {"server": "", "rate": "300000", "seconds": "6", "preload": "1000000", "flags": ""}
DEFAULTS |= {"projections": "12", "port": "7400", "dir": tempfile.gettempdir(), "least": "0.5"}
DEFAULTS |= {"cores": ""}
WARMUP = 2

Times = dict[tuple[str, str], list[int]]


def thread_times(processes: dict[int, str]) -> Times:
    times = {}
    for pid, role in processes.items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            try:
                name = (task / "comm").read_text().strip().removeprefix("db-")
                figures = [int(it) for it in (task / "schedstat").read_text().split()]
            except OSError:
                continue
            times[role if role == "tool" else f"{role}.{name[:5]}", task.name] = figures
    return times


def machine_times() -> list[int]:
    return [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]


def watch(processes: dict[int, str], seconds: float, least: float) -> str:
    began, before, machine = time.monotonic(), thread_times(processes), machine_times()
    time.sleep(seconds)
    elapsed, after = time.monotonic() - began, thread_times(processes)
    spent = [(b - a) / 100 / elapsed for a, b in zip(machine, machine_times(), strict=True)]
    kinds: dict[str, list[float]] = defaultdict(lambda: [0.0] * 3)
    for key, figures in after.items():
        for place, earlier in enumerate(before.get(key, [0] * 3)):
            kinds[key[0]][place] += (figures[place] - earlier) / elapsed
    shown = [
        f"{kind} {run / 1e9:.1f}+{wait / 1e9:.1f},{turns / 1e3:.0f}"
        for kind, (run, wait, turns) in sorted(kinds.items())
        if run / 1e9 >= least
    ]
    busy = sum(run for run, _, _ in kinds.values()) / 1e9
    return f"busy {busy:.1f} idle {spent[3] + spent[4]:.1f} steal {spent[7]:.1f} " + " ".join(shown)


def place(processes: dict[int, str], share: int) -> None:
    cores = sorted(os.sched_getaffinity(0))
    projections = [pid for pid, role in processes.items() if role == "p"]
    own = {pid: cores[number * share :][:share] for number, pid in enumerate(projections)}
    for pid in processes:
        for task in Path(f"/proc/{pid}/task").glob("*"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(task.name), own.get(pid, cores[len(own) * share :]))


def wait_for(log: Path, word: str, process: subprocess.Popen[bytes]) -> None:
    while not any(line.startswith(word) for line in log.read_text().splitlines()):
        if process.poll() is not None:
            sys.exit(log.read_text())
        time.sleep(0.02)


def summary(report: Path) -> str:
    result = json.loads(report.read_text())["rounds"][0]
    line = result["lines"][0]
    waits = [
        f"{line[it]['median_ms']:.1f}/{line[it]['p99_ms']:.1f}" for it in ("writes", "lookups")
    ]
    return (
        f"{line['acknowledged_a_second'] / 1e3:.0f}k w {waits[0]} "
        f"{line['lookups_a_second'] / 1e3:.1f}k r {waits[1]} wrong {result['wrong']['count']}"
    )


def run(tool: str, settings: dict[str, str], work: Path) -> str:
    server, db = settings["server"] or tool, work / "db"
    environment = os.environ | {k: v for k, v in settings.items() if k not in DEFAULTS}
    up = [server, "up", f"--dir={db}", "--base-port", settings["port"]]
    up += ["--projections", settings["projections"]]
    bench = [tool, "bench", f"--url-file={db}/admin.url", f"--state-dir={work}/model"]
    bench += [f"--{name}={settings[name]}" for name in ("rate", "seconds", "preload")]
    bench += [f"--json={work}/run.json", *settings["flags"].replace(",", " ").split()]
    with (work / "up").open("w") as up_log, (work / "bench").open("w") as bench_log:
        cluster = subprocess.Popen(up, stdout=up_log, stderr=up_log, env=environment)
        try:
            wait_for(work / "up", "ready", cluster)
            status = subprocess.run(
                [server, "status", f"--config={db}", "--json"], capture_output=True, check=False
            )
            processes = {it["pid"]: it["role"][0] for it in json.loads(status.stdout)["nodes"]}
            with subprocess.Popen(bench, stdout=bench_log, stderr=bench_log) as load:
                wait_for(work / "bench", "running", load)
                if settings["cores"]:
                    place(processes, int(settings["cores"]))
                time.sleep(WARMUP + 0.5)
                seconds, least = int(settings["seconds"]) - 1, float(settings["least"])
                cores = watch(processes | {load.pid: "tool"}, seconds, least)
        finally:
            cluster.terminate()
            cluster.wait()
    return f"{summary(work / 'run.json')} {cores}"


def main() -> None:
    for variant in sys.argv[2:]:
        settings = DEFAULTS | dict(it.split("=", 1) for it in variant.split())
        with tempfile.TemporaryDirectory(dir=settings["dir"]) as work:
            print(f"[{variant}] {run(sys.argv[1], settings, Path(work))}", flush=True)


if __name__ == "__main__":
    main()
