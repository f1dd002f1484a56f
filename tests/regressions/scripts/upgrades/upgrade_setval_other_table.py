"""After the upgrade from 0.2.0, `setval` for one table's serial column moves another table's, which then repeats its values.

Steps: under 0.2.0, `rx_line.id` and `rx.line_id` are both serial. Upgrade. Reset rx.line_id in the usual way:
`setval(pg_get_serial_sequence('rx', 'line_id'), max(line_id))`. Insert into rx_line.
Expected: rx_line goes on with a new value (P22).
Got: it gives 2 again. Both sequences are called rx_line_id_seq, and the name finds the older table's.

CONTROL=1 makes the tables under the new release.
"""

import os

import psycopg
from rig import Cluster, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute("CREATE TABLE rx_line (id SERIAL, drug TEXT)")
        db.execute("CREATE TABLE rx (line_id SERIAL, patient TEXT)")
        db.execute("INSERT INTO rx_line (drug) SELECT 'old' FROM generate_series(1, 5)")
        db.execute("INSERT INTO rx (patient) VALUES ('a')")


def check() -> list[str]:
    with Stored(THIS_BUILD if CONTROL else "0.2.0", make) as c, c.connect() as db:
        try:
            db.execute(
                "SELECT setval(pg_get_serial_sequence('rx', 'line_id'), max(line_id)) FROM rx"
            )
        except psycopg.Error:
            if CONTROL:
                raise
        db.execute("INSERT INTO rx_line (drug) VALUES ('new')")
        ids = [id for (id,) in db.execute("SELECT id FROM rx_line ORDER BY id")]
    return [] if len(set(ids)) == len(ids) else [f"rx_line's serial values are {ids}"]


run(check)
