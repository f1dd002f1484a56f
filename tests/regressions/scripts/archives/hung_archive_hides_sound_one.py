"""While the archive that it asks first hangs, a trimmed replica refuses old entries that the other archive has.

Promise (docs/trimming.md): if some archives fail, old entries "come from another".
Steps: trim a lone replica, and restart it. The first archive hangs. Read the first entries, and ask for a proof.
Expected: both come within a wait limit of 20 s, before the hung folder is given up. CONTROL=1 hangs nothing.
"""

import os

import psycopg
from hung import hang
from rig import Cluster, run
from trimming import Archives

QUERIES = [
    "SELECT count(*) FROM daybook.log WHERE position <= 10",
    "SELECT * FROM daybook.inclusion_proof(2, 300)",
]


def check() -> list[str]:
    with Cluster() as c:
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id INT)")
            for n in range(300):
                db.execute("INSERT INTO rx VALUES (%s)", [n])
        archives, wrong = Archives(c), []
        archives.trim()
        c.stop("log1")
        c.start("log1")
        c.settle()
        if os.environ.get("CONTROL") != "1":
            hang(c, archives.one)
        with c.connect() as db:
            db.execute("SET daybook.wait_limit = '20s'")
            for query in QUERIES:
                try:
                    db.execute(query)
                except psycopg.Error as error:
                    wrong.append(f"{query} got {error.sqlstate}: {error}")
        return wrong


run(check)
