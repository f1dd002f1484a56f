"""A subquery that samples rows by a drawn value is sampled anew for each outer row of a LEFT or RIGHT JOIN.

Steps: pick about half of 20 pharmacies for an audit, and flag each of their 800 prescriptions by an outer join.
Expected: a pharmacy's prescriptions are all flagged, or none (schema.md: "runs once for each run of its query,
however it is joined"). Got: every pharmacy has some flagged and some not.

CONTROL=1 draws in the subquery's list, and tests the value in ON.
"""

import os

from rig import Cluster, run

ITEM, ON = "(SELECT id FROM pharmacy WHERE gen_random_uuid()::text < '8') s", "s.id = rx.pharmacy"
if os.environ.get("CONTROL") == "1":
    ITEM, ON = "(SELECT id, gen_random_uuid()::text AS u FROM pharmacy) s", ON + " AND u < '8'"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(
            """CREATE TABLE pharmacy (id int PRIMARY KEY); INSERT INTO pharmacy SELECT generate_series(0, 19);
               CREATE TABLE rx (id int PRIMARY KEY, pharmacy int);
               INSERT INTO rx SELECT g, mod(g, 20) FROM generate_series(1, 800) g;
               CREATE TABLE audit (rx int, pharmacy int, picked bool)"""
        )
        for source in [f"rx LEFT JOIN {ITEM} ON {ON}", f"{ITEM} RIGHT JOIN rx ON {ON}"]:
            db.execute("DELETE FROM audit")
            db.execute(
                f"INSERT INTO audit SELECT rx.id, rx.pharmacy, s.id IS NOT NULL FROM {source}"
            )
            split = db.execute(
                "SELECT pharmacy FROM audit GROUP BY 1 HAVING count(DISTINCT picked) = 2"
            ).fetchall()
            if split:
                wrong.append(
                    f"{source}: {len(split)} of 20 pharmacies were saved as both picked and not"
                )
    return wrong


run(check)
