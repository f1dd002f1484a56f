"""A dump's opening `SET default_transaction_read_only` no longer has any effect.

Promise: docs/files.md: "A `SET` or `RESET` holds from its own line, as in psql".
Steps: a role is read-only by default. Its dump opens with `SET default_transaction_read_only = off`, as pg_dumpall's do.
Expected: it loads, as before. Got: 25006. CONTROL=1 leaves the role's default alone.
"""

import os

from loading import copy, dump, load
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE ROLE app LOGIN PASSWORD 'pw'; CREATE TABLE t (n int); GRANT ALL ON t TO app"
        )
        if os.environ.get("CONTROL") != "1":
            db.execute("ALTER ROLE app SET default_transaction_read_only = on")
        text = dump("SET default_transaction_read_only = off;\n" + copy("t (n)", ["1"]))
        done = load(c, text, url="postgresql://app:pw@" + c.url.split("@")[1])
        return [done.stderr.strip()] if done.returncode else []


run(check)
