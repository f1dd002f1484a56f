"""An item of FROM that reads no other item's row draws anew for each outer row, if its draw is in a LATERAL of its own.

Steps: give each of three prescriptions one token in a subquery, and save it for each of four pharmacies.
Expected: 3 tokens (schema.md: "runs once for each run of its query, however it is joined"). Got: 12.

CONTROL=1 draws in the subquery's own list.
"""

import os

from rig import Cluster, run

ITEM = (
    "SELECT rx.id, l.token FROM rx, LATERAL (SELECT rx.id || '-' || gen_random_uuid() AS token) l"
)
if os.environ.get("CONTROL") == "1":
    ITEM = "SELECT rx.id, rx.id || '-' || gen_random_uuid() AS token FROM rx"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            """CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1), (2), (3);
               CREATE TABLE pharmacy (id int PRIMARY KEY); INSERT INTO pharmacy VALUES (1), (2), (3), (4);
               CREATE TABLE shared (pharmacy int, rx int, token text)"""
        )
        db.execute(f"INSERT INTO shared SELECT p.id, b.id, b.token FROM pharmacy p, ({ITEM}) b")
        [(tokens,)] = db.execute("SELECT count(DISTINCT token) FROM shared")
        return [] if tokens == 3 else [f"3 prescriptions were saved with {tokens} tokens"]


run(check)
