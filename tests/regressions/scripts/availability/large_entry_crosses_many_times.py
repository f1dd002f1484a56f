"""A projection on a slow link of its own takes two to four times what the link needs for one large entry.

Needs root, `ip`, `tc`, `curl` and `nsenter`. proj1 runs in a network namespace behind a veth pair, which the kernel limits to
RATE bytes a second. A client of proj2 inserts one row of ROW bytes, and another writes a small row every 0.3 s.
CONTROL=1 makes the row a thirtieth of the size.
"""

import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import rig
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
ROW, RATE = int(os.environ.get("ROW", "1_000_000")), int(os.environ.get("RATE", "50_000"))
LIMIT = float(os.environ.get("LIMIT", 1.5 * ROW / RATE + 10))
NEAR, FAR = "10.94.0.1", "10.94.0.2"
if "OWN_NETWORK" not in os.environ:
    os.environ["OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, "-u", __file__])


def sh(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def check() -> list[str]:
    far = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "unshare", "-n", "sleep", "1000"])
    rig.wait_for(
        "a namespace",
        lambda: os.readlink(f"/proc/{far.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
    )
    enter = f"nsenter -t {far.pid} -n"
    sh(f"ip link set lo up && ip link add near0 type veth peer name far0 netns {far.pid}")
    sh(f"ip addr add {NEAR}/24 dev near0 && ip link set near0 up gso_max_segs 1")
    sh(f"{enter} sh -c 'ip link set lo up; ip addr add {FAR}/24 dev far0; ip link set far0 up'")

    class Split(Cluster):
        def __enter__(self):
            at = {it: f"{FAR if it == 'proj1' else NEAR}:{port}" for it, port in self.ports.items()}
            layout = [
                "--log",
                *map(at.get, self.logs),
                "--projection",
                *map(at.get, self.projections),
            ]
            daybook("init", "--dir", self.dir, *layout).check_returncode()
            self.url = (self.dir / "admin.url").read_text().strip()
            self.start(*self.logs, "proj2")
            node = [rig.DAYBOOK, "node", "--config", self.config, "--name", "proj1"]
            out = self.output("proj1").open("ab")
            env = {**os.environ, "DAYBOOK_THREADS": "4", "DAYBOOK_MARKER_DIR": str(self.markers)}
            command = [*enter.split(), "setpriv", "--pdeathsig", "KILL", *node]
            self.processes["proj1"] = subprocess.Popen(command, env=env, stdout=out, stderr=out)
            self.settle()
            return self

    with Split(int(os.environ.get("LOGS", "3")), 2) as c:
        db = c.connect("proj2", host=NEAR)
        db.execute("CREATE TABLE t (scan bytea); CREATE TABLE b (k int PRIMARY KEY)")
        stop, failed = threading.Event(), []

        def bystander() -> None:
            own, k = c.connect("proj2", host=NEAR), 0
            while not stop.wait(0.3):
                try:
                    own.execute(f"INSERT INTO b VALUES ({(k := k + 1)})")
                    assert own.execute(f"SELECT k FROM b WHERE k = {k}").fetchall()
                except Exception as error:  # noqa: BLE001
                    failed.append(repr(error))

        def health() -> dict:
            get = [
                "curl",
                "-s",
                "-m",
                "5",
                f"http://{FAR}:{c.ports['proj1']}/health",
                "--noproxy",
                "*",
            ]
            return json.loads(subprocess.run([*enter.split(), *get], capture_output=True).stdout)

        def carried() -> int:
            lines = Path("/proc/self/net/dev").read_text().splitlines()
            line = next(it for it in lines if "near0" in it)
            return int(line.split(":")[1].split()[8])

        threading.Thread(target=bystander, daemon=True).start()
        time.sleep(2)
        sh(
            f"tc qdisc add dev near0 root tbf rate {RATE}bps burst 8k latency {os.environ.get('QUEUE', '100ms')}"
        )
        time.sleep(2)
        before = carried()
        db.execute("INSERT INTO t VALUES (%b)", (os.urandom(ROW // 30 if CONTROL else ROW),))
        at, began, last = int(db.info.parameter_status("daybook.position")), time.monotonic(), None
        while (took := time.monotonic() - began) < LIMIT:
            state = health()
            now = (state.get("source"), state["state"], state["applied_position"])
            if now != last:
                print(f"{took:.0f} s, {carried() - before} bytes:", now)
            last = now
            if now[2] >= at:
                break
            time.sleep(0.5)
        stop.set()
        line = (
            f"the link needs {ROW / RATE:.0f} s for entry {at}; after {took:.0f} s it has carried"
            f" {carried() - before} bytes, and proj1 is {last}; the bystander failed {len(failed)} times"
        )
        print(line)
        return [line] if took >= LIMIT else []


run(check)
