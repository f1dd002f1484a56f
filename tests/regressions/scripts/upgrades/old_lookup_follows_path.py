"""A check that 0.5.0 stored with `to_regclass` looks the name up on its writer's path (P20).

Needs DAYBOOK_FIFTH. Steps: that release stores a check that refuses a table's name. Upgrade, and write it with an empty path.
Expected: an error. Got: the row is saved, as in PostgreSQL. CONTROL=1 keeps the path.
"""

import os
from contextlib import suppress

import psycopg
import rig
from rig import Cluster, run

NEW, PATH = rig.DAYBOOK, "public" if os.environ.get("CONTROL") == "1" else ""


def check() -> list[str]:
    rig.DAYBOOK = os.environ["DAYBOOK_FIFTH"]
    with Cluster() as c:
        c.connect().execute("CREATE TABLE free (name text CHECK (to_regclass(name) IS NULL))")
        c.stop(*c.ports)
        rig.DAYBOOK = NEW
        c.start(*c.ports)
        c.settle()
        db = c.connect()
        db.execute(f"SET search_path = '{PATH}'")
        with suppress(psycopg.IntegrityError, psycopg.NotSupportedError):
            db.execute("INSERT INTO public.free VALUES ('free')")
        return [f"the check let {row} be saved" for row in db.execute("SELECT * FROM public.free")]


run(check)
