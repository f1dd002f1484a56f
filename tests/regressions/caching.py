"""A projection that caches, for the scripts about those."""

import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import psycopg
from rig import Cluster, daybook, wait_for

ROWS = 20_000
#: It reads several times what the cache keeps.
SCAN = "SELECT count(*), md5(string_agg(note, '' ORDER BY id)) FROM rx"


def outcome(work: Callable[[], object]) -> str:
    """The code of the error, or "ok"."""
    try:
        work()
    except psycopg.Error as error:
        return error.sqlstate or str(error)
    return "ok"


class Caches:
    """Fills `rx` in a cluster of three projections, and publishes it in a folder."""

    def __init__(self, c: Cluster) -> None:
        self.c, self.archive = c, c.scratch / "archive"
        with c.connect() as admin:
            admin.execute("CREATE TABLE rx (id INT PRIMARY KEY, fills INT NOT NULL, note TEXT)")
            note = " || ".join(["gen_random_uuid()::text"] * 12)
            admin.execute(f"INSERT INTO rx SELECT n, 0, {note} FROM generate_series(1, {ROWS}) n")
        self.run("archive", "set", self.archive)
        self.run("archive", "snapshot")

    def run(self, *words: object) -> None:
        daybook(*words, "--config", self.c.config).check_returncode()

    def admit(self, mib: int = 1) -> str:
        c = self.c
        name = f"proj{len(c.projections) + 1}"
        c.ports[name] = c.ports["proj1"] + len(c.projections)
        c.projections.append(name)
        self.run("member", "add", f"127.0.0.1:{c.ports[name]}", "--cache-mib", mib)
        return name

    def start(self, name: str) -> None:
        self.c.start(name)
        wait_for(f"{name} to serve", lambda: self.c.status()[name]["state"] == "serving")

    def lengthen_replay(self) -> None:
        with self.c.connect() as admin:
            admin.execute("SET daybook.wait_limit = '60s'")
            admin.execute("CREATE TABLE tally (id INT PRIMARY KEY, n INT)")
            admin.execute("INSERT INTO tally SELECT id, 0 FROM generate_series(1, 20000) id")
            for _ in range(400):
                admin.execute("UPDATE tally SET n = n + id % 7 + 1")

    def start_slowly(self, name: str) -> None:
        """It gets a tenth of a core until it serves."""
        c = self.c
        c.output(name).unlink(missing_ok=True)
        c.start(name)
        while " serving " not in c.output(name).read_text().replace("is serving", ""):
            assert c.alive(name)
            c.pause(name)
            time.sleep(0.09)
            c.resume(name)
            time.sleep(0.01)

    def add(self) -> str:
        """Returns once it rests on a new snapshot."""
        name = self.admit()
        self.start(name)
        self.adopt_next(name)
        return name

    def report(self, name: str) -> dict[str, Any]:
        return dict(self.c.status()[name]["cache"])

    def adopt_next(self, name: str) -> None:
        applied = self.c.status()[name]["applied_position"]
        self.run("archive", "snapshot")
        wait_for("a new snapshot", lambda: self.report(name)["snapshot_position"] >= applied)

    @contextmanager
    def silence(self, files: str = "store/*") -> Iterator[None]:
        """Whoever opens one of these files of the archive waits until this ends."""
        pieces = {path: path.read_bytes() for path in self.archive.glob(files)}
        pipe, draft = self.c.scratch / "pipe", self.c.scratch / "draft"
        os.mkfifo(pipe)
        for path in pieces:
            draft.hardlink_to(pipe)
            draft.replace(path)
        try:
            yield
        finally:
            for path, content in pieces.items():
                draft.write_bytes(content)
                draft.replace(path)
            os.close(os.open(pipe, os.O_RDWR))
            pipe.unlink()
