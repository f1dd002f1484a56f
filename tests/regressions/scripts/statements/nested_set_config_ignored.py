"""`set_config` in FROM or WITH succeeds and sets nothing, so a retry writes twice (P102, P14, P198; docs/sql.md: "no clause is accepted and ignored").

Steps: set a request id, a reason, a role or a policy's setting with a `set_config` whose result is not read, as in
`WITH s AS (SELECT set_config(...)) INSERT ... SELECT ... FROM s` or `SELECT 1 FROM set_config(...)`.
Expected: it is set, as in PostgreSQL 15, or the statement gets 0A000, as it does if the result is read.
Got: success. The request is saved twice, the write has no reason, and the session keeps its old role and its old shop's rows.
CONTROL=1 sends `SELECT set_config(...)` alone.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SET = "SELECT set_config(%s, %s, true)" if CONTROL else "SELECT 1 FROM set_config(%s, %s, true)"
SCHEMA = """CREATE TABLE fill (id serial PRIMARY KEY, drug text); CREATE ROLE app LOGIN PASSWORD 'pw';
CREATE TABLE rx (shop text PRIMARY KEY); INSERT INTO rx VALUES ('north'), ('south'); GRANT SELECT ON rx TO app;
ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON rx USING (shop = current_setting('app.shop'))"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(SCHEMA)
        app = c.connect(user="app", password="pw")

        def insert(name: str, value: str) -> None:
            with db.transaction():
                call = f"SELECT set_config('daybook.{name}', '{value}', true)"
                write = f"INSERT INTO fill (drug) SELECT '{name}'"
                db.execute(f"{call}; {write}" if CONTROL else f"WITH s AS ({call}) {write} FROM s")

        def saved_by_two_tries() -> object:
            for _ in range(2):
                insert("request_id", "order-17")
            return db.execute("SELECT count(*) FROM fill WHERE drug = 'request_id'").fetchall()

        def reason() -> object:
            insert("reason", "refill")
            return db.execute("SELECT _reason FROM fill WHERE drug = 'reason'").fetchall()

        def role() -> object:
            with db.transaction():
                db.execute(SET, ["role", "app"])
                return db.execute("SELECT current_user").fetchall()

        def shop() -> object:
            app.execute("SET app.shop = 'north'")
            with app.transaction():
                app.execute(SET, ["app.shop", "south"])
                return app.execute("SELECT shop FROM rx").fetchall()

        wrong = []
        for step, expected in {
            saved_by_two_tries: 1,
            reason: "refill",
            role: "app",
            shop: "south",
        }.items():
            try:
                if (got := step()) != [(expected,)]:
                    wrong.append(f"{step.__name__}: expected {expected} or 0A000, got {got}")
            except psycopg.NotSupportedError:
                pass
        return wrong


run(check)
