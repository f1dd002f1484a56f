"""Work in parts can never finish once its added NUMERIC key gets a larger scale, though the statement does not use the key.

Steps: no fault. The work stops at a bad row. The key goes from NUMERIC(8, 0) to NUMERIC(12, 2). The call is sent again.
Expected: it finishes, as in the build before (P172).
Got: 22023, with the hint to undo the change, which no ALTER can.
CONTROL=1 keeps the scale.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CALL = "CALL daybook.in_parts('work', $$UPDATE t SET n = n + 1 / days$$)"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE t (id numeric(8, 0), n int, days int);
            INSERT INTO t SELECT n, 0, (n <> 600)::int FROM generate_series(1, 1000) n""")
        db.execute("ALTER TABLE t ADD PRIMARY KEY (id)")
        with suppress(psycopg.errors.StatementCompletionUnknown):
            db.execute(CALL)
        db.execute(
            f"ALTER TABLE t ALTER id TYPE numeric(12, {0 if CONTROL else 2}); UPDATE t SET days = 1"
        )
        with suppress(psycopg.errors.FeatureNotSupported):
            db.execute("ALTER TABLE t ALTER id TYPE numeric(8, 0)")
        try:
            db.execute(CALL)
        except psycopg.errors.InvalidParameterValue as error:
            return [f"the work is stuck: {error.diag.message_primary}"]
        assert db.execute("SELECT count(*) FROM t WHERE n = 1").fetchall() == [(1000,)]
    return []


run(check)
