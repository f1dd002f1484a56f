"""W175: a log that an old release began is trimmed, and every replica must then start from its own folder.

Needs DAYBOOK_FIRST, DAYBOOK_OLD, DAYBOOK_THIRD and DAYBOOK_FOURTH, which each begin a log, and DAYBOOK_FIFTH.
Steps: the old release seals three segments. 0.5.0 trims but keeps the last, and so leaves folders that it cannot start on.
This build starts on them while the archives are away. Then log3 gets an empty disk, and the rest of the old log is trimmed.
Expected: after each step every replica restarts, every folder verifies, and the old entries and their proofs are unchanged.
Got: with a log from before 0.4.0, every replica exits at the first start.
"""

import os
import shutil
from typing import Any

import rig
from rig import Cluster, daybook, run, wait_for
from trimming import Archives

NEW = rig.DAYBOOK
RELEASES = ["DAYBOOK_FIRST", "DAYBOOK_OLD", "DAYBOOK_THIRD", "DAYBOOK_FOURTH"]
QUERIES = [
    "SELECT position, hash FROM daybook.log WHERE position <= 20 ORDER BY 1",
    "SELECT * FROM daybook.inclusion_proof(3, 20)",
    "SELECT daybook.checkpoint(20)",
    "SELECT count(*) FROM scans",
]


class Unfilled(Archives):
    def fill(self, mib: int) -> None:
        """The old release has filled the segments."""


def sealed_bytes(c: Cluster) -> list[list[int]]:
    return [[it.stat().st_size for it in sorted((c.dir / log).glob("*.sealed"))] for log in c.logs]


def mib_for_newest(sizes: list[list[int]]) -> int:
    return (max(it[-1] for it in sizes) >> 20) + 1


def seal_three(c: Cluster) -> None:
    """Segments grow while sealing lags. One limit must keep each newest, and trim on every replica."""

    def is_enough() -> bool:
        wait_for("sealing", lambda: all(len([*(c.dir / it).glob("*.open")]) < 2 for it in c.logs))
        sizes = sealed_bytes(c)
        return (
            all(len(it) >= 3 for it in sizes) and min(map(sum, sizes)) > mib_for_newest(sizes) << 20
        )

    with c.connect() as db:
        db.execute("CREATE TABLE scans (id TEXT PRIMARY KEY, scan TEXT)")
        while not is_enough():
            scan = os.urandom(200_000).hex()
            db.execute("INSERT INTO scans VALUES (%s, %s)", [scan[:32], scan])


def evidence(c: Cluster) -> list[Any]:
    with c.connect() as db:
        return [db.execute(query).fetchall() for query in QUERIES]


def restart(c: Cluster, archives: Archives) -> list[str]:
    c.stop(*c.ports)
    checks = [daybook("verify", "--data", c.dir / name, "--keys", c.dir) for name in c.logs]
    for place in (archives.one, archives.two):
        place.rename(place.with_suffix(".away"))
    c.start(*c.logs)
    wait_for(
        "the replicas",
        lambda: all(not c.alive(it) or c.status()[it]["state"] == "serving" for it in c.logs),
    )
    if ended := [name for name in c.logs if not c.alive(name)]:
        return [f"{it} exits: {c.output(it).read_text().splitlines()[-1]}" for it in ended]
    for place in (archives.one, archives.two):
        place.with_suffix(".away").rename(place)
    c.start(*c.projections)
    c.settle()
    return [f"verify fails: {it.stderr}" for it in checks if it.returncode]


def check(release: str) -> list[str]:
    rig.DAYBOOK = os.environ[release]
    with Cluster(logs=3) as c:
        seal_three(c)
        c.stop(*c.ports)
        newest = [max((c.dir / name).glob("*.sealed")) for name in c.logs]
        keep_mib = mib_for_newest(sealed_bytes(c))
        rig.DAYBOOK = os.environ["DAYBOOK_FIFTH"]
        c.start(*c.ports)
        c.settle()
        wait_for("version 6", lambda: c.status()["proj1"]["cluster_version"] >= 6)
        before, archives = evidence(c), Unfilled(c)
        archives.run("trim", "--keep-mib", keep_mib, "--keys", archives.safe).check_returncode()
        wait_for("floors", lambda: all(archives.floors()))
        assert all(file.exists() for file in newest)

        rig.DAYBOOK = NEW

        def replace_disk() -> None:
            c.stop("log3")
            shutil.rmtree(c.dir / "log3")
            c.start("log3")
            c.settle()

        def trim_the_rest() -> None:
            archives.trim()
            wait_for("the old segments to go", lambda: not any(it.exists() for it in newest))

        for step in (lambda: None, replace_disk, trim_the_rest):
            step()
            if wrong := restart(c, archives):
                return wrong
            if evidence(c) != before:
                return ["the old entries or their proofs have changed"]
        return []


run(lambda: [f"{release}: {line}" for release in RELEASES for line in check(release)])
