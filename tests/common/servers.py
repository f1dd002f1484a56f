"""Servers on loopback that last as long as a `with` block."""

import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

PORTS_PER_CLUSTER = 200


def is_free(port: int) -> bool:
    with socket.socket() as probe:
        # As a node does, so that a port that was lately used counts as free.
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def reserve_ports(until: ExitStack | None = None) -> int:
    """The first of 200 free ports, kept from other tests until `until` or this process ends.

    Cargo's tests and the regression scripts claim theirs by the same named sockets.
    """
    while True:
        for base in range(10_000, 32_000, PORTS_PER_CLUSTER):
            with socket.socket(socket.AF_UNIX) as claim:
                try:
                    claim.bind(f"\0daybook-repro-{base}")
                except OSError:
                    continue
                if all(map(is_free, range(base, base + PORTS_PER_CLUSTER))):
                    held = claim.detach()
                    if until:
                        until.callback(os.close, held)
                    return base
        print("waiting for free ports from 10000 to 32000", file=sys.stderr)
        time.sleep(1)


@contextmanager
def daybook(
    folder: Path,
    logs: int = 1,
    projections: int = 1,
    memory_cap: int | None = None,
    until: ExitStack | None = None,
) -> Iterator[str]:
    """Creates or reopens a cluster, and gives the administrator's URL."""
    command = [os.environ["DAYBOOK"], "up", "--dir", str(folder)]
    if memory_cap:
        command[:0] = ["prlimit", f"--data={memory_cap}"]
    if not folder.exists():
        command += [f"--logs={logs}", f"--projections={projections}"]
        command += [f"--base-port={reserve_ports(until)}"]
    env = os.environ | {"DAYBOOK_THREADS": "2"}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=env) as up:
        try:
            assert up.stdout is not None
            assert any(line.startswith("ready") for line in up.stdout), "`up` ended early"
            yield (folder / "admin.url").read_text().strip()
        finally:
            up.terminate()


@contextmanager
def daybook_once(folder: Path) -> Iterator[str]:
    """A cluster that is never reopened, so it frees its ports. All tests share 110 sets of them."""
    with ExitStack() as ports, daybook(folder, until=ports) as url:
        yield url


@contextmanager
def postgres() -> Iterator[str]:
    """Debian's oldest installed PostgreSQL, which refuses to run as root."""
    programs = min(Path("/usr/lib/postgresql").glob("*/bin"))
    user = "postgres" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as folder:
        if user:
            shutil.chown(folder, user)

        def run(program: str, *arguments: str) -> None:
            command = [str(programs / program), "-D", f"{folder}/data", *arguments]
            env, quiet = os.environ | {"HOME": folder}, subprocess.DEVNULL
            subprocess.run(command, check=True, user=user, cwd=folder, env=env, stdout=quiet)

        run("initdb", "--no-sync", "--username=admin", "--auth=trust", "--locale=C.UTF-8")
        # Only a socket in the private folder, since it asks for no password.
        options = f"-k {folder} -c listen_addresses= -c fsync=off -c TimeZone=UTC -c jit=off"
        run("pg_ctl", "start", "--log", f"{folder}/log", "--options", options)
        try:
            yield f"host={folder} user=admin dbname=postgres"
        finally:
            run("pg_ctl", "stop", "--mode=immediate")
