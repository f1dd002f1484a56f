"""W175: a log that an old release began is trimmed, and every replica must then start from its own folder.

Steps: the old release seals three segments. This build trims but keeps the last, and restarts while the archives are away.
Then log3 gets an empty disk, and the rest of the old log is trimmed. One more log of 0.3.0 was trimmed so by 0.5.0,
which left folders that it could not start on. Its archives are not kept, so its replicas only have to start.
Expected: after each step every replica restarts, every folder verifies, and the old entries and their proofs are unchanged.
Got: with a log from before 0.4.0, every replica exits at the first start.
"""

import shutil
from pathlib import Path
from typing import Any

from rig import Cluster, daybook, run, wait_for
from stored import Stored, add_scan, switch_to
from trimming import Archives

RELEASES = ["0.1.0", "0.2.0", "0.3.0", "0.4.0"]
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
        db.execute("CREATE TABLE scans (scan BYTEA)")
        while not is_enough():
            add_scan(db)


def evidence(c: Cluster) -> list[Any]:
    with c.connect() as db:
        return [db.execute(query).fetchall() for query in QUERIES]


def start_logs(c: Cluster) -> list[str]:
    c.start(*c.logs)
    wait_for(
        "the replicas",
        lambda: all(not c.alive(it) or c.status()[it]["state"] == "serving" for it in c.logs),
    )
    ended = [name for name in c.logs if not c.alive(name)]
    return [f"{it} exits: {c.output(it).read_text().splitlines()[-1]}" for it in ended]


def restart(c: Cluster, archives: Archives) -> list[str]:
    c.stop(*c.ports)
    checks = [daybook("verify", "--data", c.dir / name, "--keys", c.dir) for name in c.logs]
    for place in (archives.one, archives.two):
        place.rename(place.with_suffix(".away"))
    if wrong := start_logs(c):
        return wrong
    for place in (archives.one, archives.two):
        place.with_suffix(".away").rename(place)
    c.start(*c.projections)
    c.settle()
    return [f"verify fails: {it.stderr}" for it in checks if it.returncode]


def trim_all_but_newest(c: Cluster) -> tuple[Archives, list[Path]]:
    newest = [max((c.dir / name).glob("*.sealed")) for name in c.logs]
    keep_mib, archives = mib_for_newest(sealed_bytes(c)), Unfilled(c)
    archives.run("trim", "--keep-mib", keep_mib, "--keys", archives.safe).check_returncode()
    wait_for("floors", lambda: all(archives.floors()))
    assert all(file.exists() for file in newest)
    return archives, newest


def make_trimmed(c: Cluster) -> None:
    seal_three(c)
    c.stop(*c.ports)
    switch_to("0.5.0")
    c.start(*c.ports)
    c.settle()
    wait_for("version 6", lambda: c.status()["proj1"]["cluster_version"] >= 6)
    archives, _ = trim_all_but_newest(c)
    c.stop(*c.ports)
    for place in (archives.one, archives.two):
        shutil.rmtree(place)


def check_trimmed() -> list[str]:
    with Stored("0.3.0", make_trimmed, logs=3, case="by_0.5.0", starts=False) as c:
        return start_logs(c)


def check(release: str) -> list[str]:
    with Stored(release, seal_three, logs=3) as c:
        before = evidence(c)
        archives, newest = trim_all_but_newest(c)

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


run(
    lambda: (
        [f"{release}: {line}" for release in RELEASES for line in check(release)] + check_trimmed()
    )
)
