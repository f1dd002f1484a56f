"""The policies of dropped tables fill the catalog for good. Then nobody can create a table or a role, or grant.

docs/limits.md: definitions may take 512 MiB, "what passes a role's limit refuses only that role", and DROP is the
way back. P215: work within the stated limits is not refused for its size.

A job makes a table with a long policy, and drops it, until it is refused. No table or policy is left. The horizon is
then moved past all of them, so that nothing can read their past.
Expected: the administrator can create a small table and a role, or can drop those policies first.
Got: 54000 with the hint "Drop some tables or views", and 42P01 for DROP POLICY.

CONTROL=1 drops each policy before its table.
"""

import contextlib
import os
import time

import psycopg
from rig import Cluster, run

DROP = (
    "DROP POLICY p ON work; DROP TABLE work"
    if os.environ.get("CONTROL") == "1"
    else "DROP TABLE work"
)


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        size, rounds = 1_000_000, 0
        while size and rounds < 230:
            text = "x" * size
            try:
                db.execute(f"""CREATE TABLE work (s TEXT);
                    CREATE POLICY p ON work USING (s <> '{text}') WITH CHECK (s <> '{text}');
                    COMMENT ON POLICY p ON work IS '{text}'""")
            except psycopg.errors.ProgramLimitExceeded:
                size //= 2
                continue
            db.execute(DROP)
            rounds += 1
        assert db.execute("SELECT count(*) FROM pg_policies").fetchone() == (0,)
        db.execute(f"CALL daybook.advance_horizon({db.info.parameter_status('daybook.position')})")
        time.sleep(3)
        with contextlib.suppress(psycopg.Error):
            db.execute("DROP POLICY p ON work")
        columns = ", ".join(f"column_{n} TEXT" for n in range(40))
        roles = "".join(f"CREATE ROLE clerk_{n} LOGIN PASSWORD 'pw';" for n in range(10))
        for what, sql in [("one table", f"CREATE TABLE fills ({columns})"), ("ten roles", roles)]:
            try:
                db.execute(sql)
            except psycopg.errors.ProgramLimitExceeded as error:
                wrong.append(
                    f"a cluster with no table refuses {what}: {error.diag.message_primary}"
                )
    return wrong


run(check)
