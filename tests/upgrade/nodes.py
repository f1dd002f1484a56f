"""A cluster whose nodes can each run another build."""

import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Self

import psycopg
import servers
from psycopg.conninfo import make_conninfo

LOGS, PROJECTIONS = ["log1", "log2", "log3"], ["proj1", "proj2", "proj3"]
NODES = LOGS + PROJECTIONS
PATIENCE_S = 120
#: The cluster versions of the previous release and of this build.
FORMER, NEWEST = 7, 8
Row = tuple[object, ...]


def daybook(build: Path, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = [str(build), *map(str, arguments)]
    return subprocess.run(command, check=False, capture_output=True, text=True, timeout=PATIENCE_S)


def succeed(build: Path, *arguments: object) -> str:
    done = daybook(build, *arguments)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def refusal(build: Path, *arguments: object) -> str:
    done = daybook(build, *arguments)
    assert done.returncode != 0, done.stdout
    return done.stderr


class Cluster:
    def __init__(self, folder: Path, tool: Path, *making: object) -> None:
        """`making` is the command that makes the folder, less its layout."""
        self.folder, self.port = folder, servers.reserve_ports()
        #: The build whose commands the operator uses.
        self.tool = tool
        self.markers = tempfile.TemporaryDirectory(dir="/dev/shm")
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        logs = [f"127.0.0.1:{self.port + 100 + n}" for n in range(len(LOGS))]
        projections = [f"127.0.0.1:{self.port + n}" for n in range(len(PROJECTIONS))]
        succeed(tool, *making, "--dir", folder, "--log", *logs, "--projection", *projections)
        self.url = (folder / "admin.url").read_text().strip()

    @classmethod
    def created(cls, folder: Path, tool: Path) -> Self:
        return cls(folder, tool, "init")

    @classmethod
    def restored(cls, folder: Path, tool: Path, backup: Path, original: "Cluster") -> Self:
        return cls(folder, tool, "restore", "--from", backup, "--keys", original.folder)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.nodes)
        self.markers.cleanup()

    def node_arguments(self, name: str) -> list[str]:
        place = ["--config", str(self.folder), "--marker-dir", self.markers.name]
        return ["node", "--name", name, "--threads", "2", *place]

    def start(self, build: Path, *names: str) -> None:
        for name in names:
            self.nodes[name] = subprocess.Popen([str(build), *self.node_arguments(name)])

    def stop(self, *names: str) -> None:
        for name in names:
            self.nodes[name].terminate()
            assert self.nodes[name].wait(PATIENCE_S) == 0
            del self.nodes[name]

    def kill(self, *names: str) -> None:
        for name in names:
            self.nodes[name].kill()
            self.nodes.pop(name).wait()

    def status(self, *arguments: object) -> str:
        return succeed(self.tool, "status", "--config", self.folder, *arguments)

    def wait_until_whole(self) -> None:
        self.status("--wait", PATIENCE_S - 10)

    def replace(self, build: Path, *names: str) -> None:
        """One node at a time, as the manual says."""
        for name in names:
            self.stop(name)
            self.start(build, name)
            self.wait_until_whole()

    def connect(self, name: str = "proj1") -> psycopg.Connection[Row]:
        port = self.port + PROJECTIONS.index(name)
        return psycopg.connect(
            make_conninfo(self.url, host="127.0.0.1", port=port), autocommit=True
        )

    def admits(self, name: str) -> bool:
        try:
            self.connect(name).close()
        except psycopg.OperationalError:
            return False
        return True

    def sql(self, statement: str, name: str = "proj1") -> list[Row]:
        with self.connect(name) as db:
            cursor = db.execute(statement.encode())
            return cursor.fetchall() if cursor.description else []

    def number(self, query: str) -> int:
        [(number,)] = self.sql(query)
        assert isinstance(number, int)
        return number

    def position(self) -> int:
        return self.number("SELECT position FROM daybook.applied")

    def version(self) -> int:
        return self.number("SELECT daybook.cluster_version()")

    def assert_version_stays(self, version: int) -> None:
        """For several of the moments at which a projection looks whether it can rise."""
        time.sleep(2)
        assert self.version() == version

    def is_labelled(self, version: int, *names: str) -> bool:
        labels = [self.folder / name / "label" for name in names]
        return all(it.exists() and f"layout {version}\n" in it.read_text() for it in labels)


def until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_done():
        assert time.monotonic() < deadline
        time.sleep(0.1)
