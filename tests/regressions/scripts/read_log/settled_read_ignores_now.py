"""A read inside BEGIN that goes by `now()` settles with no row, though its reader was shown the record.

Expected: it settles with the rows shown, or stays `possible` with no position to settle it at.
CONTROL=1 sends the same query outside BEGIN.
"""

import contextlib
import os
import time

from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id text PRIMARY KEY, due timestamptz)")
        db.execute("CREATE ROLE ana LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO ana")
        with c.connect(user="ana", password="pw") as ana:
            db.execute("INSERT INTO rx VALUES ('88-4410', now() + interval '2 seconds')")
            time.sleep(4)
            is_control = os.environ.get("CONTROL") == "1"
            with contextlib.nullcontext() if is_control else ana.transaction():
                shown = ana.execute("SELECT id FROM rx WHERE due <= now()").fetchall()
        assert shown
        [(certainty, statement, position)] = db.execute(
            "SELECT certainty, statement, position FROM daybook.readers('rx', '88-4410') WHERE role = 'ana'"
        ).fetchall()
        if position is None:
            return []
        db.execute(f"SET daybook.as_of_position = {position}")
        settled = db.execute(statement).fetchall()
        wrong = f"a {certainty} read showed {shown}, and settles as {settled}"
        return [wrong] * (settled != shown)


run(check)
