#!/usr/bin/env python3
"""Runs scripts/benchmark's `minute`, and reports where the machine's time went in each. See README.md."""

import collections
import contextlib
import glob
import json
import os
import random
import re
import subprocess
import sys
import time
from pathlib import Path
from statistics import mean as average
from statistics import median

VARIANTS, TURN = os.environ.get("VARIANTS", "").split(), 4
BACKGROUND = "flush", "merge", "compare", "scrub", "seal", "tree"

out, benchmark, *arguments = sys.argv[1:]
out = Path(out).resolve()
work, keep = out / "work", out / "keep"
lead_in = int(arguments[arguments.index("--lead-in") + 1])
seconds = int(arguments[arguments.index("--seconds") + 1])
loads = len(arguments[arguments.index("--rates") + 1].split())
server = arguments[arguments.index("--server") + 1]
keep.mkdir(parents=True)


def shell(command):
    return subprocess.run(
        command, check=False, shell=True, capture_output=True, text=True, errors="replace"
    ).stdout


def write(name, text):
    with open(out / f"{name}.txt", "a") as file:
        print(text, file=file)


def processes():
    nodes = json.loads(shell(f"{server} status --config {work}/db --json"))["nodes"]
    roles = {
        it["pid"]: "p" if it["role"] == "projection" else "L" if it.get("leader") else "f"
        for it in nodes
    }
    return roles | {
        int(pid): "tool" for pid in shell(f"pgrep -f 'bench --url-file {work}'").split()
    }


def threads(roles):
    for pid, role in roles.items():
        for task in glob.glob(f"/proc/{pid}/task/*"):
            try:
                name = Path(task, "comm").read_text().strip().removeprefix("db-")
                yield task, role + "-" + re.sub(r"-?\d+$", "", name)
            except OSError:
                pass


def cores_for(variant, kind, number):
    """Where a variant puts a thread. `number` counts the projections."""
    background = kind[2:] in BACKGROUND
    writers, links, projection = (
        kind == "p-sql",
        kind in ("p-network", "p-sql-read"),
        kind[0] == "p",
    )
    match variant:
        case "pairs" if projection:
            return {2 * number, 2 * number + 1}
        case "split" if projection:
            return {2 * number + (not writers)}
        case "pairs" | "split":
            return range(24, 32)
        case "writers" | "both" | "writers-bg" if writers:
            return {number}
        case "both" if links:
            return {12 + number}
        case "writers-bg" if not background:
            return range(12, 32)
        case "corner":
            return range(26, 32) if background else range(26)
    return range(32)


def try_variants(roles, began):
    """Changes the threads' cores every TURN seconds. Returns each second's variant, but for a turn's first."""
    order, chosen, pids = [], {}, [str(pid) for pid, role in roles.items() if role == "p"]
    for second in range(lead_in, lead_in + seconds - TURN + 1, TURN):
        order = order or random.sample(VARIANTS, len(VARIANTS))
        variant = order.pop()
        time.sleep(max(began + second - time.time(), 0))
        for task, kind in threads(roles):
            pid, tid = task.split("/")[2::2]
            with contextlib.suppress(OSError):
                os.sched_setaffinity(
                    int(tid), cores_for(variant, kind, pids.index(pid) if pid in pids else 0)
                )
                if kind[2:] in BACKGROUND:
                    policy = os.SCHED_IDLE if variant == "bg-idle" else os.SCHED_OTHER
                    os.sched_setscheduler(int(tid), policy, os.sched_param(0))
        chosen |= dict.fromkeys(range(second + 1, second + TURN), variant)
    return chosen


def counters(roles):
    """For each thread: its kind, and seconds as user, in the kernel and waiting for a core, then turns and faults."""
    found = {}
    for task, kind in threads(roles):
        try:
            stat = Path(task, "stat").read_text().rsplit(") ", 1)[1].split()
            _, waited, turns = map(int, Path(task, "schedstat").read_text().split())
            found[task] = (
                kind,
                [int(stat[11]) / 100, int(stat[12]) / 100, waited / 1e9, turns, int(stat[7])],
            )
        except OSError:
            pass
    return found, [int(it) / 100 for it in Path("/proc/stat").read_text().split()[1:9]]


def report_threads(name, before, after):
    kinds = collections.defaultdict(lambda: [0] * 5)
    for task, (kind, values) in after[0].items():
        for index, (new, old) in enumerate(zip(values, before[0].get(task, (kind, [0] * 5))[1])):
            kinds[kind][index] += (new - old) / seconds
    machine = zip(
        ["user", "nice", "sys", "idle", "iowait", "irq", "softirq", "steal"], before[1], after[1]
    )
    write(name, " ".join(f"{what} {(new - old) / seconds:.1f}" for what, old, new in machine))
    write(name, "kind user kernel waiting kturns kfaults")
    for kind, it in sorted(kinds.items()):
        if it[0] + it[1] > 0.03:
            write(
                name,
                f"{kind} {it[0]:.2f} {it[1]:.2f} {it[2]:.2f} {it[3] / 1e3:.1f} {it[4] / 1e3:.0f}",
            )


def short(symbol):
    symbol = re.sub(r"::h[0-9a-f]{16}|daybook_|\.llvm\.\d+", "", symbol)
    return "::".join(re.findall(r"[\w{}#]+", re.sub(r" as [^>]*>", "", symbol))[-2:])[-30:]


def report_profile(name):
    by_thread = collections.defaultdict(collections.Counter)
    for line in shell(
        f"perf report -i {out}/perf.data --stdio -n --sort comm,sym -t '|'"
    ).splitlines():
        if not line.startswith("#") and "swapper" not in line and line.count("|") >= 3:
            _, count, thread, symbol = (it.strip() for it in line.split("|", 3))
            by_thread[re.sub(r"-?\d+$", "", thread)][short(symbol[4:])] += int(count)
    for thread, symbols in sorted(by_thread.items(), key=lambda it: -it[1].total())[:9]:
        top = ", ".join(
            f"{symbol} {count / 59.82:.0f}" for symbol, count in symbols.most_common(16)
        )
        write(name, f"[{thread} {symbols.total() / 59.82:.0f}] {top}")


def report_seconds(name, run, samples, chosen):
    timeline, began = run["timeline"], run["started_unix_ms"]

    def rate(group, key, start, end):
        a, b = (
            min(samples, key=lambda it: abs(it["ms"] - began - second * 1000))
            for second in (start, end)
        )
        return (b[group].get(key, 0) - a[group].get(key, 0)) * 1000 / max(b["ms"] - a["ms"], 1)

    def mean(total, count):
        span = lead_in, lead_in + seconds
        return f"{total} {rate('sum', total + '_seconds_total', *span) * 1e3 / (rate('sum', count, *span) or 1):.2f}"

    proposals = "projection_proposals_total"
    for variant in VARIANTS:
        own = [second for second, it in chosen.items() if it == variant]
        row = [average(rate("sum", proposals, it, it + 1) for it in own) / 1e3]
        row += [median(timeline[it]["writes"]["median_ms"] for it in own)]
        row += [
            how(timeline[it][what]["p99_ms"] for it in own)
            for what in ("writes", "lookups")
            for how in (median, max)
        ]
        row += [
            average(rate("machine", key, it, it + 1) for it in own) for key in ("idle", "stolen")
        ]
        row += [
            average(rate("cpu", key, it, it + 1) for it in own)
            for key in ("proj-flush", "proj-compare")
        ]
        write("variants", variant + "".join(f" {value:.1f}" for value in row))
    hops = [
        "projection_proposal_queue",
        "projection_proposal_verdict",
        "log_draft",
        "log_replication",
    ]
    hops = [(it, proposals) for it in hops] + [
        ("log_sync", "log_syncs_total"),
        ("log_rest", "log_syncs_total"),
    ]
    hops += [("witness_sync", "witness_syncs_total"), ("witness_delay", "witness_syncs_total")]
    write(name, ", ".join(mean(*it) for it in [*hops, ("read_log_chunk", "read_log_chunks_total")]))
    write(
        name,
        "second write50 write99 read99 idle stolen flush merge compare sql diskMB sync*10 draft repl verdict",
    )
    ranked = sorted(
        range(lead_in, lead_in + seconds), key=lambda it: timeline[it]["writes"]["p99_ms"]
    )
    for second in sorted(ranked[-7:]) + ranked[seconds // 2 :][:2] + ranked[:2]:
        it, span = timeline[second], (second, second + 1)
        row = [second, it["writes"]["median_ms"], it["writes"]["p99_ms"], it["lookups"]["p99_ms"]]
        row += [rate("machine", key, *span) for key in ("idle", "stolen")]
        row += [
            rate("cpu", key, *span) for key in ("proj-flush", "proj-merge", "proj-compare", "proj")
        ]
        row += [rate("machine", "written", *span) / 1e6]
        row += [
            rate("sum", "log_sync_seconds_total", *span)
            * 1e4
            / (rate("sum", "log_syncs_total", *span) or 1)
        ]
        for key in ("log_draft", "log_replication", "projection_proposal_verdict"):
            row += [
                rate("sum", key + "_seconds_total", *span)
                * 1e3
                / (rate("sum", proposals, *span) or 1)
            ]
        write(name, " ".join(f"{value:.{int(value < 10)}f}" for value in row))
    for what in ("writes", "lookups"):
        write(
            name,
            what
            + "99: "
            + " ".join(f"{it[what]['p99_ms']:.0f}" for it in timeline[lead_in:][:seconds]),
        )


command = [benchmark, "--work", work, "--keep", keep, *arguments, "minute"]
with open(out / "benchmark.txt", "w") as output:
    script = subprocess.Popen(command, stdout=output, stderr=subprocess.STDOUT)
variants = []
for load in range(loads):
    while script.poll() is None and not (
        len(list(keep.glob("*-samples.json"))) == load
        and "--warmup" in shell(f"pgrep -af 'bench --url-file {work}.*--warmu[p] {lead_in} '")
        and "running" in shell(f"cat {work}/bench.log")
    ):
        time.sleep(0.2)
    assert script.poll() is None, "the benchmark ended before its load was seen"
    began, roles = time.time(), processes()
    if os.environ.get("PROFILE"):
        time.sleep(max(lead_in - 15, 0))
        shell(f"perf record -a -F 997 -o {out}/perf.data -- sleep 6")
    time.sleep(max(began + lead_in - 0.5 - time.time(), 0))
    before = counters(roles)
    variants.append(try_variants(roles, began) if VARIANTS else {})
    time.sleep(max(began + lead_in + seconds - 0.5 - time.time(), 0))
    report_threads(f"threads{load}", before, counters(roles))
script.wait()
for load, (run, samples) in enumerate(
    zip(sorted(keep.glob("*/run.json")), sorted(keep.glob("*-samples.json")))
):
    samples = [json.loads(line) for line in samples.read_text().splitlines()]
    report_seconds(
        f"seconds{load}", json.loads(run.read_text())["rounds"][0], samples, variants[load]
    )
if os.environ.get("PROFILE"):
    report_profile("profile")
shell(f"rm -rf {work}")
