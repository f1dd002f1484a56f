"""`set_config` under an aggregate, a `UNION ALL`, a subquery or `OFFSET` succeeds and sets nothing, so a retry writes twice.

Promise: P102, P14, P198, P206. PostgreSQL 15 sets the value in each form.
Steps: inside BEGIN, set a request id and a reason by one of the statements below, insert a row and commit. Send it twice.
CONTROL=1 sends `SELECT set_config(...), set_config(...)` alone.
Expected: one row with its reason, or 0A000.
Got: two rows with no reason, and no error.
"""

import os

import psycopg
from rig import Cluster, run

ID = "set_config('daybook.request_id', %(id)s, true)"
REASON = "set_config('daybook.reason', 'refill', true)"
PAIRS = "(VALUES ('daybook.request_id', %(id)s), ('daybook.reason', 'refill')) v (key, value)"
FORMS = {
    "aggregate": f"SELECT 1 FROM (SELECT count(set_config(key, value, true)) FROM {PAIRS}) s",
    "union": f"SELECT count(*) FROM (SELECT {ID} UNION ALL SELECT {REASON}) s",
    "subquery": f"SELECT 1 FROM (SELECT (SELECT {ID}), (SELECT {REASON})) s",
    "offset": f"SELECT {ID}, {REASON} OFFSET 1",
}
if os.environ.get("CONTROL") == "1":
    FORMS = {"alone": f"SELECT {ID}, {REASON}"}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE fill (id SERIAL PRIMARY KEY, form TEXT)")
        for name, form in FORMS.items():
            try:
                for _ in range(2):
                    with db.transaction():
                        db.execute(form, {"id": name})
                        db.execute("INSERT INTO fill (form) VALUES (%s)", [name])
            except psycopg.NotSupportedError:
                continue
            got = db.execute("SELECT _reason FROM fill WHERE form = %s", [name]).fetchall()
            if got != [("refill",)]:
                wrong.append(f"{name}: expected one row with its reason or 0A000, got {got}")
    return wrong


run(check)
