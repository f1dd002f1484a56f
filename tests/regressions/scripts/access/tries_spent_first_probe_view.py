"""A reader who spends the 20 million tries before a view is planned can spell out its hidden rows (P81; docs/roles.md: "No expression gives an error for a row that the view's conditions or joins leave out").

Steps: a view joins a sorted subquery, or a UNION ALL with a join in it, to the allowed wards. Nothing in it can fail, and it reads no setting.
One query first spends the tries on generate_series and a table of the reader's. A later subquery then asks the view for `dx = GUESS AND age > x`, where `x` has failed.
Expected: the same outcome for every guess. Got: 22012 just for a guess that a hidden row has, in about a second.
CONTROL=1 spends no tries.
"""

import os

import psycopg
from rig import Cluster, run

ROWS = 10 if os.environ.get("CONTROL") == "1" else 999_990
SCHEMA = """CREATE ROLE nurse LOGIN PASSWORD 'pw'; CREATE TABLE patient (id int PRIMARY KEY, ward int, dx text, age int);
INSERT INTO patient VALUES (1, 1, 'flu', 30), (2, 2, 'hiv', 40); CREATE TABLE former AS SELECT * FROM patient WITH NO DATA;
CREATE TABLE allowed (ward int PRIMARY KEY); INSERT INTO allowed VALUES (1); CREATE TABLE bed (id int PRIMARY KEY); INSERT INTO bed SELECT generate_series(1, 5000);
CREATE VIEW sorted AS SELECT * FROM (SELECT * FROM patient ORDER BY age) p JOIN allowed USING (ward);
CREATE VIEW united AS SELECT * FROM (SELECT patient.* FROM patient JOIN bed USING (id) UNION ALL SELECT * FROM former) p JOIN allowed USING (ward);
GRANT SELECT ON sorted, united, bed TO nurse"""
FAILED = "FROM (SELECT 1 / 0 AS x LIMIT 1) own"
MOST = f"(SELECT count(*) FROM (SELECT DISTINCT ON (a) a FROM generate_series(1, {ROWS}) a, generate_series(1, 1) b WHERE 1 / (b - b) < a) z WHERE a < 0)"
REST = f"(SELECT (SELECT count(*) FROM bed WHERE id = x AND id + 1 < 0) {FAILED})"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(SCHEMA)
        nurse = c.connect(user="nurse", password="pw")

        def ask(view: str, guess: str) -> object:
            probe = (
                f"(SELECT (SELECT count(*) FROM {view} WHERE dx = '{guess}' AND age > x) {FAILED})"
            )
            try:
                return nurse.execute(
                    f"SELECT CASE WHEN {MOST} <> 0 THEN -1 WHEN {REST} <> 0 THEN -2 ELSE {probe} END"
                ).fetchall()
            except psycopg.DataError as error:
                return error.sqlstate

        for view in ("sorted", "united"):
            assert nurse.execute(f"SELECT dx FROM {view}").fetchall() == [("flu",)]
            got = {guess: ask(view, guess) for guess in ("gout", "hiv", "pox")}
            if len({str(it) for it in got.values()}) > 1:
                wrong.append(f"errors told what {view} hides: {got}")
    return wrong


run(check)
