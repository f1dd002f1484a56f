"""A plain pg_dump through PgBouncer exits with 0 and lacks rows, after one with --enable-row-security.

"So a dump through a pooler is whole too" (pg-dump.md; P166, P170).
Steps: the owner of a table with a forced policy dumps it with --enable-row-security, and then without.
The pool takes its connections in turn, which makes certain what other clients' traffic does by chance.
Expected: the second dump fails, as it does with no pooler.
Got: it succeeds, with only the rows that the policy passes.
CONTROL=1 leaves the option out of the first dump.
"""

import itertools
import os
import subprocess
from contextlib import ExitStack

import pooler
import psycopg
from rig import Cluster, run

FIRST = [] if os.environ.get("CONTROL") == "1" else ["--enable-row-security"]
pooler.POOL += "\nserver_round_robin = 1\n"


def dump(url: str, *options: str) -> subprocess.CompletedProcess[str]:
    command = ["pg_dump", *options, url]
    return subprocess.run(command, capture_output=True, text=True, timeout=30, check=False)


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE app LOGIN PASSWORD 'pw'; CREATE TABLE rx (shop int, drug text);
            INSERT INTO rx VALUES (1, 'aspirin'), (2, 'warfarin');
            ALTER TABLE rx OWNER TO app; ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
            ALTER TABLE rx FORCE ROW LEVEL SECURITY; CREATE POLICY own ON rx USING (shop = 1)""")
        for size, turns in itertools.product((3, 2, 4), range(4)):
            with pooler.pgbouncer(c, size + 1) as port:
                url = c.conninfo(user="app", password="pw", port=str(port), sslmode="disable")
                # Fills the pool. A dump's own connection is closed when it ends.
                with ExitStack() as stack:
                    for _ in range(size + 1):
                        stack.enter_context(psycopg.connect(url)).execute("SELECT 1")
                dump(url, *FIRST)
                with psycopg.connect(url, autocommit=True) as other:
                    for _ in range(turns):
                        other.execute("SELECT 1")
                done = dump(url)
            if done.returncode == 0 and "warfarin" not in done.stdout:
                return ["a plain pg_dump exited with 0, and lacks one of the table's two rows"]
            assert done.returncode == 0 or "row-level security" in done.stderr, done.stderr
    return []


run(check)
