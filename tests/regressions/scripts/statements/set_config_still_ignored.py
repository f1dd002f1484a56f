"""Some nested calls of `set_config` still succeed and set nothing, so a retry writes twice (P102, P14, P198; the changelog: "now gets 0A000").

Steps: set a request id in a subquery of FROM that is a UNION ALL, an aggregate or a scalar subquery, or in an OR of WHERE.
Send the same INSERT twice. Also set a tenant in FROM, beside a table that is filtered by it.
Expected: 0A000, or the setting is made as in PostgreSQL 15.
Got: success. The request is saved twice, and the tenant's query answers 0 in place of 1.
CONTROL=1 sends `SELECT set_config(...)` alone.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ID = "set_config('daybook.request_id', '{0}', true)"
WHY = "set_config('daybook.reason', 'refill', true)"
FORMS = {
    "union": f"FROM (SELECT {ID} UNION ALL SELECT {WHY}) s LIMIT 1",
    "aggregate": "FROM (SELECT count(set_config(k, v, true)) FROM (VALUES ('daybook.request_id', '{0}')) z (k, v)) s",
    "scalar": f"FROM (SELECT (SELECT {ID})) s",
    "or": f"FROM rx WHERE {ID} IS NULL OR shop = 'south'",
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE fill (id serial PRIMARY KEY, form text); CREATE TABLE rx (shop text); INSERT INTO rx VALUES ('south')"
        )
        for name, form in FORMS.items():
            write = f"INSERT INTO fill (form) SELECT '{name}' "
            try:
                for _ in range(2):
                    with db.transaction():
                        db.execute(
                            (f"SELECT {ID}; {write}" if CONTROL else write + form).format(name)
                        )
            except psycopg.NotSupportedError:
                continue
            [(saved,)] = db.execute("SELECT count(*) FROM fill WHERE form = %s", [name])
            if saved != 1:
                wrong.append(f"{name}: expected 1 row or 0A000, got {saved}")
        db.execute("SET app.shop = 'north'")
        call = "set_config('app.shop', 'south', false)"
        if CONTROL:
            db.execute(f"SELECT {call}")
        try:
            [(n,)] = db.execute(
                f"SELECT count(*) FROM {'' if CONTROL else call + ' s,'} rx WHERE shop = current_setting('app.shop')"
            )
            if n != 1:
                wrong.append(f"tenant: expected 1 or 0A000, got {n}")
        except psycopg.NotSupportedError:
            pass
    return wrong


run(check)
