"""Brings about a cleanup, which a store does only once it would drop enough."""

import os
import re
from typing import Any
from urllib.request import urlopen

import psycopg
from rig import Cluster, wait_for


def make_garbage(db: psycopg.Connection[Any], megabytes: int) -> None:
    """Writes that much to a table of its own, and deletes it."""
    db.execute("CREATE TABLE spare (id int PRIMARY KEY, filler bytea)")
    for key in range(megabytes):
        db.execute("INSERT INTO spare VALUES (%s, %b)", (key, os.urandom(1 << 20)))
        db.execute("DELETE FROM spare WHERE id = %s", (key,))


def clean_up(c: Cluster, db: psycopg.Connection[Any], *names: str) -> None:
    """Moves the horizon to the present, and waits until these projections have cleaned up to there."""
    horizon = int(db.info.parameter_status("daybook.position") or 0)
    db.execute(f"CALL daybook.advance_horizon({horizon})")

    def is_clean(name: str) -> bool:
        with urlopen(f"http://127.0.0.1:{c.ports[name]}/metrics") as page:
            found = re.search(rb"^daybook_store_cleaned_position (\d+)", page.read(), re.MULTILINE)
        return found is not None and int(found[1]) >= horizon

    wait_for("a cleanup", lambda: all(map(is_clean, names)), 180)
