"""While other programs fill a projection's cores, its reports still get some time, since they take locks that all need.

Steps: the projection shares one core with two busy programs, and runs a report that needs about 0.3 s of it.
Expected: no thread runs at idle priority, and the report ends within a minute. CONTROL=1 runs a small query.
"""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait

from rig import Cluster, run

ROWS = 10 if os.environ.get("CONTROL") == "1" else 3_000_000
REPORT = f"SELECT count(*) FROM generate_series(1, {ROWS}) g WHERE g % 7 = 0"


def of_threads(pid: int, ask: Callable[[int], object]) -> list[object]:
    answers = []
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            answers.append(ask(int(thread)))
    return answers


def check() -> list[str]:
    core, was_idle = {max(os.sched_getaffinity(0))}, False
    with Cluster() as c, ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as programs:
        db, pid = c.connect(), c.processes["proj1"].pid
        of_threads(pid, lambda thread: os.sched_setaffinity(thread, core))
        for _ in range(2):
            spin = ["setpriv", "--pdeathsig", "KILL", sys.executable, "-c", "while True: pass"]
            busy = programs.enter_context(subprocess.Popen(spin))
            programs.callback(busy.kill)
            os.sched_setaffinity(busy.pid, core)
        report, began = pool.submit(db.execute, REPORT), time.monotonic()
        while wait([report], 0.2).not_done and time.monotonic() < began + 60:
            was_idle |= os.SCHED_IDLE in of_threads(pid, os.sched_getscheduler)
        print(f"it had run for {time.monotonic() - began:.1f} s")
        starved = ["the report had not ended after a minute"] * (not report.done())
        programs.close()
        report.result()
    return starved + ["a thread ran at idle priority"] * was_idle


run(check)
