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
PATIENCE_S = 120


class Cluster:
    def __init__(self, folder: Path, build: Path) -> None:
        self.folder, self.build, self.port = folder, build, servers.reserve_ports()
        self.markers = tempfile.TemporaryDirectory(dir="/dev/shm")
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        logs = [f"127.0.0.1:{self.port + 100 + n}" for n in range(len(LOGS))]
        projections = [f"127.0.0.1:{self.port + n}" for n in range(len(PROJECTIONS))]
        layout = ["--log", *logs, "--projection", *projections]
        subprocess.run([str(build), "init", "--dir", str(folder), *layout], check=True)
        self.url = (folder / "admin.url").read_text().strip()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for node in self.nodes.values():
            node.kill()
            node.wait()
        self.markers.cleanup()

    def command(self, name: str, build: Path) -> list[str]:
        place = ["--config", str(self.folder), "--marker-dir", self.markers.name]
        return [str(build), "node", "--name", name, "--threads", "2", *place]

    def start(self, name: str, build: Path) -> None:
        self.nodes[name] = subprocess.Popen(self.command(name, build))

    def stop(self, name: str) -> None:
        node = self.nodes.pop(name)
        node.terminate()
        assert node.wait(PATIENCE_S) == 0

    def wait_until_whole(self) -> None:
        status = [str(self.build), "status", "--config", str(self.folder)]
        subprocess.run([*status, "--wait", str(PATIENCE_S)], check=True, stdout=subprocess.DEVNULL)

    def replace(self, name: str, build: Path) -> None:
        self.stop(name)
        self.start(name, build)
        self.wait_until_whole()

    def connect(self, projection: int) -> psycopg.Connection[tuple[object, ...]]:
        port = self.port + projection
        return psycopg.connect(
            make_conninfo(self.url, host="127.0.0.1", port=port), autocommit=True
        )

    def position(self) -> int:
        with self.connect(0) as db:
            [(position,)] = db.execute("SELECT position FROM daybook.applied").fetchall()
        assert isinstance(position, int)
        return position


def until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_done():
        assert time.monotonic() < deadline
        time.sleep(0.1)
