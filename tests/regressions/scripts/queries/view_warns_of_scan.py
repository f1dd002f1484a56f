"""CREATE VIEW warns of each view that a restricted reader scans, and the manual's query lists the same views (S78).

Steps: make views whose conditions can fail on a row, and others. A nurse, who may read only the views, looks up a
sound row while another row is bad.
Expected: a notice, a row in the list and a failed lookup for the first kind, and none of those for the second.
CONTROL=1 makes only the second kind.
"""

import os
import re
from pathlib import Path

import psycopg
from rig import Cluster, run

MANUAL = (Path(__file__).parents[4] / "docs/roles.md").read_text()
SCANNED = {
    "cast_code": "SELECT * FROM patient WHERE code::int = 1",
    "over_it": "SELECT id FROM cast_code",
    "joined": "SELECT p.id FROM patient p JOIN patient q ON q.id = p.code::int",
    "picked": "SELECT DISTINCT ON (id) id FROM patient ORDER BY id, code::int",
    "having": "SELECT id FROM patient GROUP BY id HAVING sum(code::int) > 0",
}
QUICK = {
    "compared": "SELECT * FROM patient WHERE code = '1' AND seen <= now() AND code LIKE '1%'",
    "own": "SELECT * FROM patient WHERE nurse = current_user AND lower(code) = '1'",
    "tenant": "SELECT * FROM patient WHERE id <= current_setting('app.last')::int",
    "computed": "SELECT id, code::int FROM patient WHERE id > 0",
    "summed": "SELECT id, sum(code::int) FROM patient GROUP BY id",
    "listed": "SELECT * FROM patient WHERE id IN (SELECT id * 1 FROM patient)",
}


def check() -> list[str]:
    wrong = []
    scanned = {} if os.environ.get("CONTROL") == "1" else SCANNED
    with Cluster() as c, c.connect() as admin:
        admin.execute("""CREATE TABLE patient (id int PRIMARY KEY, code text, nurse text, seen timestamp);
            INSERT INTO patient VALUES (1, '1', 'nurse', '2020-01-01'), (2, 'n/a', 'other', '2020-01-01');
            CREATE ROLE nurse LOGIN PASSWORD 'pw'""")
        nurse = c.connect(user="nurse", password="pw")
        nurse.execute("SET app.last = 5")
        notices: list[str] = []
        admin.add_notice_handler(lambda it: notices.append(it.message_primary or ""))
        for name, query in (scanned | QUICK).items():
            admin.execute(f'CREATE VIEW "{name}" AS {query}; GRANT SELECT ON "{name}" TO nurse')
            warns = any(f'view "{name}" can fail on a row' in it for it in notices)
            try:
                fails = nurse.execute(f'SELECT id FROM "{name}" WHERE id = 1').fetchall() != [(1,)]
            except psycopg.DataError:
                fails = True
            if not warns == fails == (name in scanned):
                wrong.append(f"{query}: warned is {warns}, and her lookup failed is {fails}")
        [finder] = re.findall(r"^SELECT .*is_read_whole.*?;", MANUAL, re.MULTILINE)
        try:
            listed = set(admin.execute(finder))
        except psycopg.errors.UndefinedFunction as error:
            return [*wrong, str(error)]
        if listed != {("public", name) for name in scanned}:
            wrong.append(f"the manual's query lists {listed}")
    return wrong


run(check)
