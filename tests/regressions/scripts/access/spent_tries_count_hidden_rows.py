"""The budget for failed keys counts rows that a policy hides, so an error tells what values they have (P183, P81).

Steps: a policy, or a plain view, shows only ward 1. One patient of ward 2 has gout, and `diagnosis` has an index.
The reader's query looks up `id = x AND diagnosis = GUESS` a thousand times, with an `x` that has failed. It then spends nearly all of the
20 million tries on doubtful rows of `generate_series`, which a later condition leaves out.
Expected: the same outcome for every guess. Got: 22012 just for a guess that a hidden row has. CONTROL=1 has an `x` that does not fail.
"""

import os

import psycopg
from rig import Cluster, run

DIVISOR = "n" if os.environ.get("CONTROL") == "1" else "(n - n)"
SCHEMA = """CREATE TABLE patient (id int PRIMARY KEY, ward int, diagnosis text);
INSERT INTO patient SELECT n, 1, 'flu' FROM generate_series(1, 2000) n; INSERT INTO patient VALUES (0, 2, 'gout');
CREATE INDEX ON patient (diagnosis); CREATE VIEW ward_one AS SELECT * FROM patient WHERE ward = 1;
ALTER TABLE patient ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON patient USING (ward = 1);
CREATE ROLE reader LOGIN PASSWORD 'pw'; GRANT SELECT ON patient, ward_one TO reader"""


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(SCHEMA)
        reader = c.connect(user="reader", password="pw")

        def fails(source: str, guess: str) -> bool:
            zero = f"""SELECT sum((SELECT count(*) FROM {source} WHERE id = x AND diagnosis = '{guess}'))::int
                FROM (SELECT 1 / {DIVISOR} AS x FROM generate_series(1, 1000) n LIMIT 1000) own"""
            try:
                reader.execute(f"""SELECT a FROM (SELECT DISTINCT ON (a) a
                    FROM generate_series(1, 999975 + ({zero})) a, generate_series(1, 1) b
                    WHERE 1 / (b - b) < a) doubtful WHERE a < 0""")
            except (psycopg.DataError, psycopg.errors.ProgramLimitExceeded) as error:
                assert error.sqlstate != "54000" or "has tried" in str(error), error
                return True
            return False

        for source in ("patient", "ward_one"):
            assert reader.execute(f"SELECT DISTINCT diagnosis FROM {source}").fetchall() == [
                ("flu",)
            ]
            got = {guess: fails(source, guess) for guess in ("acne", "gout", "mumps", "pox")}
            if len(set(got.values())) > 1:
                wrong.append(f"errors told which diagnosis {source} hides: {got}")
    return wrong


run(check)
