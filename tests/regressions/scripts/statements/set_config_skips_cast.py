"""`set_config(name, $1::text, true)` ignores its cast, so a boolean is set as `t` and not `true` (docs/types.md: casts follow PostgreSQL).

Steps: a policy hides sealed rows while `app.restricted` is 'true'. psycopg sets it from Python's True, with `%s::text`.
Expected: 'true', as `SELECT $1::text` and PostgreSQL 15 give, and no sealed row. Got: 't', and the sealed row.
CONTROL=1 passes the string 'true'.
"""

import os

from rig import Cluster, run

VALUE = "true" if os.environ.get("CONTROL") == "1" else True


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY, sealed bool); INSERT INTO rx VALUES (1, false), (2, true);
            CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO app; ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
            CREATE POLICY p ON rx USING (NOT (sealed AND current_setting('app.restricted') = 'true'))""")
        with c.connect(user="app", password="pw") as app, app.transaction():
            assert app.execute("SELECT %s::text", [VALUE]).fetchall() == [("true",)]
            [(got,)] = app.execute("SELECT set_config('app.restricted', %s::text, true)", [VALUE])
            rows = app.execute("SELECT id FROM rx").fetchall()
        return (
            []
            if (got, rows) == ("true", [(1,)])
            else [f"expected 'true' and row 1, got {got!r} and {rows}"]
        )


run(check)
