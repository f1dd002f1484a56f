"""Clusters that an older release left behind, for the scripts about what it stored.

    def make(c: Cluster) -> int:
        ...  # Runs on the real 0.3.0, once, when the fixture is recorded.

    with Stored("0.3.0", make) as c:
        ...  # This build runs on what that left, and `c.made` is what `make` returned.

A fixture is the cluster's whole scratch folder, in `fixtures/`. Its keys and passwords guard nothing.
To record the missing ones, run the script with DAYBOOK_RELEASES set to a folder of binaries named as
`daybook-0.3.0`, and again as a control if that stores something else. Never record one again to make a test pass. The releases'
commits are d5f1f83 (0.1.0), ce69305, 28f26ee, 4021efe, 7dd75af and 2a949e50 (0.6.0).
"""

import os
import pickle
import random
import shutil
import struct
import subprocess
import sys
import tarfile
import time
import zlib
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Self
from unittest.mock import patch

import psycopg
import rig
from rig import Cluster, claim_ports, release_ports, wait_for
from shifted import SHIFTED_CLOCK

FIXTURES = Path(__file__).parent / "fixtures"
#: In place of a release: this build runs `make`, and nothing is kept. It is for controls.
THIS_BUILD = "this build"
#: A cluster's signed list of members has its ports, so each fixture comes back on the same ones.
#: No other test uses these.
SLOTS = range(32_000, 32_768, 8)
#: Each row that fills a segment has the same bytes, so that a fixture stays small.
SCAN = random.Random(0).randbytes(200_000)
IS_RECORDING = "DAYBOOK_RELEASES" in os.environ
_BINARY = rig.DAYBOOK


def switch_to(release: str) -> None:
    """Has later commands and nodes run that release. An older one exists only while recording."""
    if release == THIS_BUILD:
        rig.DAYBOOK = _BINARY
    else:
        rig.DAYBOOK = str(Path(os.environ["DAYBOOK_RELEASES"], f"daybook-{release}"))


def add_scan(db: psycopg.Connection[Any]) -> None:
    db.execute("INSERT INTO scans VALUES (%b)", [SCAN])


def seal(c: Cluster, segments: int) -> None:
    """Adds to the table `scans` until every log replica has that many sealed segments."""
    with c.connect() as db:
        while any(len([*(c.dir / name).glob("*.sealed")]) < segments for name in c.logs):
            add_scan(db)
            time.sleep(0.1)


def shifted_clock(stem: Path, seconds: int) -> dict[str, str]:
    """The environment of a program whose clock is ahead by that much. Its files are named for `stem`."""
    library, shift = stem.with_name("clock.so"), stem.with_suffix(".shift")
    if not library.exists():
        compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
        subprocess.run(compiler, input=SHIFTED_CLOCK, text=True, check=True)
    shift.write_bytes(struct.pack("q", seconds))
    return {"LD_PRELOAD": str(library), "SHIFT_FILE": str(shift)}


class Stored(Cluster):
    """A cluster after a full stop, with every clock set back to just after that.

    So its certificates, request ids and recent history never expire. `case` tells apart the fixtures
    that one script has of one release. With `starts=False`, the script starts the nodes itself.
    """

    def __init__(
        self,
        release: str,
        make: Callable[[Cluster], Any],
        logs: int = 1,
        projections: int = 1,
        case: str = "",
        starts: bool = True,
    ) -> None:
        super().__init__(logs, projections)
        self.scratch.rmdir()
        release_ports(self.base_port)
        self.release, self.make, self.starts, self.stack = release, make, starts, ExitStack()
        #: How many seconds the clocks are ahead, for every program that the script starts.
        self.shift = 0
        name = "-".join(filter(None, [Path(sys.argv[0]).stem, case, release]))
        self.fixture, control = FIXTURES / f"{name}.tar.xz", FIXTURES / f"{name}-control.tar.xz"
        # A control has a fixture of its own only if it stores something else.
        if os.environ.get("CONTROL") == "1" and (control.exists() or IS_RECORDING):
            self.fixture = control
        slot = SLOTS[zlib.crc32(self.fixture.name.encode()) % len(SLOTS)]
        self.ports = {name: slot + 2 * n for n, name in enumerate(self.logs)}
        self.ports |= {name: slot + 7 - n for n, name in enumerate(self.projections)}
        assert len(set(self.ports.values())) == logs + projections
        # A log names its archives by their whole paths, so the folder comes back in one place too.
        self.slot, self.scratch = slot, Path(f"/tmp/daybook-stored-{slot}")
        self.dir = self.scratch / "cluster"
        self.config = self.dir / "cluster.toml"

    def __enter__(self) -> Self:
        claim = wait_for("a fixture's ports", lambda: claim_ports(self.slot, SLOTS.step), 240)
        self.stack.enter_context(claim)
        try:
            shutil.rmtree(self.scratch, ignore_errors=True)
            self.scratch.mkdir()
            if self.release == THIS_BUILD:
                self.run_release()
            else:
                if IS_RECORDING and not self.fixture.exists():
                    self.run_release()
                    self.pack()
                with tarfile.open(self.fixture) as archive:
                    archive.extractall(self.scratch, filter="tar")
            stopped_at, self.made = pickle.loads((self.scratch / "made.pickle").read_bytes())
            self.url = (self.dir / "admin.url").read_text().strip()
            self.shift = round(stopped_at + 2 - time.time())
            shifted = shifted_clock(self.scratch / "all", self.shift)
            self.stack.enter_context(patch.dict(os.environ, shifted))
            if self.starts:
                self.start(*self.ports)
                self.settle_upgraded()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        super().__exit__()
        self.stack.close()

    def run_release(self) -> None:
        switch_to(self.release)
        super().__enter__()
        made = self.make(self)
        self.stop(*self.projections, *self.logs)
        switch_to(THIS_BUILD)
        (self.scratch / "made.pickle").write_bytes(pickle.dumps((time.time(), made)))
        for marker in self.markers.iterdir():
            shutil.rmtree(marker)
        for name in self.ports:
            self.output(name).unlink()
        (self.scratch / "clock.so").unlink(missing_ok=True)

    def pack(self) -> None:
        FIXTURES.mkdir(exist_ok=True)
        # An open segment is mostly zeros, which would keep like bytes too far apart to compress.
        for segment in self.scratch.rglob("*.open"):
            subprocess.run(["fallocate", "--dig-holes", segment], check=True)
        packing = ["tar", "--sparse", "-I", "xz -9", "-cf", str(self.fixture.absolute()), "."]
        subprocess.run(packing, cwd=self.scratch, check=True)
        shutil.rmtree(self.scratch)

    def settle_upgraded(self) -> None:
        """As `settle`, and until the cluster has this build's version."""
        self.settle()

        def has_risen() -> bool:
            nodes = self.status()
            return all(
                nodes[name]["cluster_version"] == nodes[name]["build_version"]
                for name in self.projections
            )

        wait_for("the version to rise", has_risen)

    def conninfo(self, name: str = "proj1", **overrides: str) -> str:
        """This process keeps the true time, by which the certificates may have expired."""
        unchecked = {"sslmode": "require", "sslrootcert": str(self.scratch / "none")}
        return super().conninfo(name, **unchecked | overrides)
