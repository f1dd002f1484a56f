"""Runs `daybook audit follow` as a role that may read only the events."""

import json
import subprocess
from pathlib import Path
from typing import IO, Any

from psycopg.conninfo import conninfo_to_dict
from rig import DAYBOOK, Cluster

Event = dict[str, Any]
ROLE = "CREATE ROLE siem LOGIN PASSWORD 'pw'; GRANT SELECT ON daybook.events TO siem"


def cursor_file(c: Cluster) -> Path:
    return c.scratch / "siem.cursor"


def saved_position(c: Cluster) -> int:
    """-1 before the first save."""
    path = cursor_file(c)
    return int(json.loads(path.read_text())["position"]) if path.exists() else -1


def command(c: Cluster, *more: object) -> list[str]:
    hosts = ",".join(f"127.0.0.1:{c.ports[name]}" for name in c.projections)
    roots = conninfo_to_dict(c.url)["sslrootcert"]
    url = f"postgresql://siem:pw@{hosts}/daybook?sslmode=verify-full&sslrootcert={roots}"
    follow = [DAYBOOK, "audit", "follow", "--url", url, "--cursor", cursor_file(c), *more]
    return ["setpriv", "--pdeathsig", "KILL", *map(str, follow)]


def start(c: Cluster, out: int | IO[bytes], *more: object) -> subprocess.Popen[bytes]:
    with c.output("follower").open("ab") as remarks:
        return subprocess.Popen(command(c, *more), stdout=out, stderr=remarks)


def once(c: Cluster, *more: object) -> subprocess.CompletedProcess[str]:
    follow = command(c, "--once", *more)
    return subprocess.run(follow, capture_output=True, text=True, timeout=120, check=False)


def events_in(text: str) -> list[Event]:
    """Those of the lines that have their end."""
    return [json.loads(line) for line in text.split("\n")[:-1]]


def ids(events: list[Event]) -> list[tuple[int, int]]:
    return [(it["position"], it["n"]) for it in events]


def in_log(c: Cluster, last: int) -> list[Event]:
    """What the lines should be, by a query of its own."""
    with c.connect() as db:
        rows = db.execute("SELECT * FROM daybook.events(0) WHERE position <= %s", [last])
        names = [it.name for it in rows.description or []]
        events = [dict(zip(names, row, strict=True)) for row in rows]
    return [it | {"time": it["time"].strftime("%Y-%m-%dT%H:%M:%S.%fZ")} for it in events]


def present(c: Cluster) -> int:
    """A position by which every read that was answered has its record in the log."""
    with c.connect() as db:
        db.execute("SELECT count(*) FROM daybook.reads WHERE time > now()")
        [(position,)] = db.execute("SELECT position FROM daybook.applied")
    return int(position)
