"""A throwaway cluster on loopback, for the scripts in `scripts/`.

A script exits with 1 while its bug shows and with 0 once it does not. Any other failure exits with 2.
"""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn, Self

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

DAYBOOK = str(Path(os.environ.get("DAYBOOK", "target/release/daybook")).absolute())
PORTS = 200
BASE_PORTS = range(10_000, 32_000, PORTS)
_claims: dict[int, socket.socket] = {}
#: A strict role's reads wait for commits and take other paths, which hides some bugs. Such scripts run in both modes.
MODES = ("default", "synced")


def claim_ports(base: int, count: int = PORTS) -> socket.socket | None:
    """A named socket, which keeps other tests off some free ports while it is open."""
    claim = socket.socket(socket.AF_UNIX)
    try:
        claim.bind(f"\0daybook-repro-{base}")
        for port in range(base, base + count):
            with socket.socket() as probe:
                # As a node does, so that a port that was lately used counts as free.
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.bind(("127.0.0.1", port))
    except OSError:
        claim.close()
        return None
    return claim


def free_base_port() -> int:
    """The first of 200 free ports, which are this script's until it ends or releases them."""

    def claim_any() -> int | None:
        for base in random.SystemRandom().sample(BASE_PORTS, len(BASE_PORTS)):
            if claim := claim_ports(base):
                _claims[base] = claim
                return base
        return None

    return int(wait_for(f"{PORTS} free ports in {BASE_PORTS}", claim_any))


def release_ports(base: int) -> None:
    if claim := _claims.pop(base, None):
        claim.close()


def wait_for(what: str, done: Callable[[], Any], seconds: float = 60) -> Any:
    deadline = time.monotonic() + seconds
    while not (result := done()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.05)
    return result


def daybook(*args: object, timeout: float = 120) -> subprocess.CompletedProcess[str]:
    command = [DAYBOOK, *map(str, args)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout, check=False)


def set_mode(admin: psycopg.Connection[Any], mode: str, *roles: str) -> None:
    """Sets new roles' mode of the read log. "default" leaves it unset."""
    for role in roles if mode != "default" else ():
        admin.execute(f"ALTER ROLE {role} SET daybook.read_log = '{mode}'")


class Cluster:
    """`with Cluster() as c:` runs each node as its own process, named log1.. and proj1..

    `before_start` may edit `c.config` or the folders. `c.scratch` is for the script's own files.
    `lock_lease` is the administrator's, for a script whose holders must outstay theirs.
    """

    def __init__(
        self,
        logs: int = 1,
        projections: int = 1,
        before_start: Callable[["Cluster"], None] | None = None,
        lock_lease: str | None = None,
    ) -> None:
        self.scratch = Path(tempfile.mkdtemp(prefix="daybook-repro-"))
        self.dir = self.scratch / "cluster"
        self.config = self.dir / "cluster.toml"
        self.markers = Path(tempfile.mkdtemp(prefix="daybook-repro-", dir="/dev/shm"))
        self.base_port = base = free_base_port()
        self.logs = [f"log{n + 1}" for n in range(logs)]
        self.projections = [f"proj{n + 1}" for n in range(projections)]
        self.ports = {name: base + n for n, name in enumerate(self.projections)}
        self.ports |= {name: base + 100 + n for n, name in enumerate(self.logs)}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.before_start = before_start
        self.lock_lease = lock_lease

    def __enter__(self) -> Self:
        try:
            logs = [f"127.0.0.1:{self.ports[name]}" for name in self.logs]
            projections = [f"127.0.0.1:{self.ports[name]}" for name in self.projections]
            daybook(
                "init", "--dir", self.dir, "--log", *logs, "--projection", *projections
            ).check_returncode()
            self.url = (self.dir / "admin.url").read_text().strip()
            if self.before_start:
                self.before_start(self)
            self.start(*self.ports)
            self.settle()
            if self.lock_lease:
                with self.connect() as admin:
                    admin.execute(f"ALTER ROLE admin SET daybook.lock_lease = '{self.lock_lease}'")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.processes)
        shutil.rmtree(self.scratch, ignore_errors=True)
        shutil.rmtree(self.markers, ignore_errors=True)
        release_ports(self.base_port)

    def start(self, *names: str, **env: str) -> None:
        for name in names:
            with self.output(name).open("ab") as out:
                self.processes[name] = subprocess.Popen(
                    [
                        "setpriv",
                        "--pdeathsig",
                        "KILL",
                        DAYBOOK,
                        "node",
                        "--config",
                        self.config,
                        "--name",
                        name,
                    ],
                    env={
                        "DAYBOOK_THREADS": "4",
                        **os.environ,
                        "DAYBOOK_MARKER_DIR": str(self.markers),
                        **env,
                    },
                    stdin=subprocess.DEVNULL,
                    stdout=out,
                    stderr=out,
                )

    def output(self, name: str) -> Path:
        return self.scratch / f"{name}.log"

    def alive(self, name: str) -> bool:
        return self.processes[name].poll() is None

    def kill(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()

    def stop(self, *names: str) -> None:
        for name in names:
            self.processes[name].terminate()
            self.processes[name].wait(60)

    def pause(self, *names: str) -> None:
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)

    def resume(self, *names: str) -> None:
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)

    def settle(self, seconds: int = 60) -> None:
        daybook(
            "status", "--config", self.config, "--wait", seconds, timeout=seconds + 30
        ).check_returncode()

    def settle_with_wrong_clock(self) -> None:
        """As `settle`, but for the margin that `status --wait` wants among the clocks."""

        def is_settled() -> bool:
            nodes = self.status().values()
            return all(node["state"] == "serving" for node in nodes) and any(
                node.get("leader")
                and not node.get("clocks_disagree")
                and set(node["sound"]) == set(self.logs)
                and not set(node["unreachable"]) & set(self.logs)
                for node in nodes
            )

        wait_for("every node to be sound", is_settled)

    def status(self) -> dict[str, dict[str, Any]]:
        nodes = json.loads(daybook("status", "--config", self.config, "--json").stdout)["nodes"]
        return {node["name"]: node for node in nodes}

    def leader(self) -> str:
        return str(
            wait_for("a leader", lambda: [n for n, s in self.status().items() if s.get("leader")])[
                0
            ]
        )

    def conninfo(self, name: str = "proj1", **overrides: str) -> str:
        settings = {key: str(value) for key, value in conninfo_to_dict(self.url).items()}
        return make_conninfo(
            "", **{**settings, "host": "127.0.0.1", "port": str(self.ports[name]), **overrides}
        )

    def connect(self, name: str = "proj1", **overrides: str) -> psycopg.Connection[Any]:
        return psycopg.connect(self.conninfo(name, **overrides), autocommit=True)

    def officer(self, mode: str, name: str = "proj1", **overrides: str) -> psycopg.Connection[Any]:
        """Makes a superuser in that mode, since the admin cannot weaken its own, and connects as it."""
        with self.connect() as admin:
            admin.execute("CREATE ROLE officer SUPERUSER LOGIN PASSWORD 'pw'")
            set_mode(admin, mode, "officer")
        return self.connect(name, user="officer", password="pw", **overrides)


def run(check: Callable[[], list[str]]) -> NoReturn:
    """`check` returns a line for each thing that was wrong, with what was expected and what came."""
    try:
        wrong = check()
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        print(f"the script failed: {error!r:.200}")
        sys.exit(2)
    for line in wrong:
        print(f"WRONG: {line}")
    print(f"{len(wrong)} wrong" + (f"; the first: {wrong[0]}" if wrong else ""))
    sys.exit(1 if wrong else 0)
