"""A true repeat of a committed EXECUTE gets 0A000, if a parameter is declared `regclass` and is given text.

Steps: no fault. `PREPARE note (regclass) AS INSERT ...`, and under a request id `EXECUTE note ('rx'::regclass::text)`, twice.
Then the plain `EXECUTE note ('rx')`, which is how read-log.md settles a read that had such a parameter.
Expected: each gives 'rx', as in PostgreSQL (P14, P207).
Got: the first try commits, and its repeat gets 0A000, which says that nothing was written. The plain one always gets 0A000.
CONTROL=1 gives `'rx'::regclass`.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (about text)")
        db.execute("PREPARE note (regclass) AS INSERT INTO rx VALUES ($1::text) RETURNING about")

        def send(request: int, argument: str) -> object:
            try:
                with db.transaction():
                    db.execute(f"SET LOCAL daybook.request_id = 'note-{request}'")
                    return db.execute(f"EXECUTE note ({argument})").fetchall()
            except psycopg.Error as error:
                return error.sqlstate

        for request, argument in enumerate(["'rx'::regclass::text", "'rx'"]):
            tries = [send(request, "'rx'::regclass" if CONTROL else argument) for _ in range(2)]
            if tries != [[("rx",)]] * 2:
                wrong.append(
                    f"two tries of EXECUTE note ({argument}): expected rx twice, got {tries}"
                )
    return wrong


run(check)
