"""A join with a subquery gives its rows in another order each time. ORDER BY is not kept, and a cursor loses rows.

Steps: 60,000 dispensings of 50,000 patients, and three rules that apply. Each patient's total is joined to the
rules that it passes, which makes 150,000 rows. Nothing is written meanwhile, and there is no fault.
1. Ask with ORDER BY patient.
2. Ask four times AS OF one position.
3. Read the answer through a cursor, with half a second between fetches.
4. Ask three projections for a receipt of ten of the rows.
5. Join a LATERAL subquery to five inspections and take the first rows of a sort, before and after CREATE INDEX.
A projection needs at least two cores.

Expected: 1. rising patients; 2. one answer; 3. each of the 150,000 rows once; 4. a receipt; 5. the same rows both times.
Got: 1. patients out of order; 2. four answers; 3. thousands of rows twice, and as many missing;
4. "the projections DISAGREE"; 5. other rows.

With CONTROL=1 the small table stands first in FROM, so the join runs as it is written.
"""

import os
import time
from itertools import pairwise

import psycopg
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
PATIENTS = 50_000
ALL_ROWS = {(patient, rule) for patient in range(PATIENTS) for rule in (1, 2, 3)}


def over_the_limit(clause: str = "") -> str:
    totals = f"(SELECT patient, sum(quantity) AS total FROM dispensing {clause} GROUP BY patient) t"
    tables = f"rule {clause} r JOIN {totals}" if CONTROL else f"{totals} JOIN rule {clause} r"
    return f"SELECT t.patient, r.id FROM {tables} ON t.total > r.most WHERE r.kind = 'opioid' AND r.state = 'NY' AND r.active"


def grouped(db: psycopg.Connection) -> list[str]:
    wrong = []
    db.execute("CREATE TABLE dispensing (id int PRIMARY KEY, patient int, quantity int)")
    db.execute(
        "CREATE TABLE rule (id int PRIMARY KEY, kind text, state text, active boolean, most int)"
    )
    db.execute(
        f"INSERT INTO dispensing SELECT g, g * 7919 % {PATIENTS}, 40 FROM generate_series(1, 60000) g"
    )
    db.execute(
        "INSERT INTO rule SELECT g, 'opioid', 'NY', true, 10 * g FROM generate_series(1, 3) g"
    )
    position = db.info.parameter_status("daybook.position")
    time.sleep(2)

    patients = [patient for patient, _ in db.execute(over_the_limit() + " ORDER BY t.patient")]
    falls = [(a, b) for a, b in pairwise(patients) if a > b]
    if falls:
        wrong.append(
            f"ORDER BY patient: expected rising patients, got {len(falls)} falls, the first {falls[0]}"
        )

    answers = {tuple(db.execute(over_the_limit(f"AS OF POSITION {position}"))) for _ in range(4)}
    if len(answers) > 1:
        wrong.append(
            f"four runs AS OF POSITION {position}: expected one answer, got {len(answers)}"
        )

    rows = []
    with db.transaction(), db.cursor("report") as cursor:
        cursor.execute(over_the_limit())
        while part := cursor.fetchmany(20_000):
            rows += part
            time.sleep(0.5)
    if sorted(rows) != sorted(ALL_ROWS):
        missing, twice = len(ALL_ROWS - set(rows)), len(rows) - len(set(rows))
        wrong.append(
            f"a cursor: expected {len(ALL_ROWS)} different rows, got {missing} missing and {twice} repeated"
        )
    return wrong


def receipt(c: Cluster) -> list[str]:
    query = over_the_limit() + " ORDER BY t.patient LIMIT 10 OFFSET 30000"
    done = daybook("receipt", "--url", c.url, "--out", c.scratch / "receipt.json", query)
    if "DISAGREE" in done.stderr:
        return [f"expected a receipt, got {done.stderr.strip()}"]
    done.check_returncode()
    return []


def lateral(db: psycopg.Connection) -> list[str]:
    db.execute("CREATE TABLE pharmacy (id int PRIMARY KEY)")
    db.execute("CREATE TABLE fill (id int PRIMARY KEY, pharmacy int, quantity int)")
    db.execute(
        "CREATE TABLE inspection (id int PRIMARY KEY, pharmacy int, result text, state text)"
    )
    db.execute("INSERT INTO pharmacy SELECT g FROM generate_series(1, 20) g")
    db.execute("INSERT INTO fill SELECT g, g % 20 + 1, g / 20 FROM generate_series(1, 40000) g")
    db.execute("INSERT INTO inspection SELECT g, 1, 'failed', 'NY' FROM generate_series(1, 5) g")
    time.sleep(2)
    fills = (
        "CROSS JOIN LATERAL (SELECT id, quantity / 500 AS packs FROM fill WHERE pharmacy = p.id) f"
    )
    inspections = "JOIN inspection i ON i.pharmacy = p.id"
    query = f"""SELECT f.id, i.id FROM pharmacy p {f"{inspections} {fills}" if CONTROL else f"{fills} {inspections}"}
                WHERE i.result = 'failed' AND i.state = 'NY' AND f.packs < 4 ORDER BY f.packs DESC LIMIT 5"""
    before = db.execute(query).fetchall()
    db.execute("CREATE INDEX ON fill (pharmacy)")
    after = db.execute(query).fetchall()
    return (
        []
        if before == after
        else [f"LATERAL and LIMIT: expected {after}, as with an index, got {before}"]
    )


def check() -> list[str]:
    with Cluster(projections=3) as c:
        db = c.connect()
        return grouped(db) + receipt(c) + lateral(db)


run(check)
