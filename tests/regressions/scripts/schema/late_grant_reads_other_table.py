"""One statement at one position gives the same bytes on every projection (P25, P24, P168).

Steps: Ann's path is `north, public`, and both have a table `stock`. The link from the log to proj2
stalls for a second. Meanwhile she is granted USAGE on north, or a role that has it, and that returns.
She then sends SELECT * FROM stock AS OF POSITION p to both projections.
Expected: north's row from both, or a refusal.
Got: north's row from proj1, and public's row from proj2, with no error.
CONTROL=1 does not stall the link.
"""

import os
import threading
import time

import psycopg
from links import Linked
from rig import run

CONTROL = os.environ.get("CONTROL") == "1"
GRANTS = {"ann": "GRANT USAGE ON SCHEMA north TO ann", "bob": "GRANT north_shop TO bob"}


def check() -> list[str]:
    wrong = []
    with Linked(1, 2) as c, c.connect() as db:
        db.execute("""CREATE SCHEMA north; CREATE ROLE north_shop;
            CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE ROLE bob LOGIN PASSWORD 'pw';
            CREATE TABLE north.stock (drug text); INSERT INTO north.stock VALUES ('north');
            CREATE TABLE stock (drug text); INSERT INTO stock VALUES ('public');
            GRANT SELECT ON stock, north.stock TO ann, bob; GRANT USAGE ON SCHEMA north TO north_shop""")
        [(position,)] = db.execute("SHOW daybook.position")
        link = c.links["log1", "proj2"]
        for role, grant in GRANTS.items():
            both = [c.connect(name, user=role, password="pw") for name in c.projections]
            for session in both:
                session.execute("SET search_path = north, public; SELECT 1")
            link.is_held = not CONTROL
            healing = threading.Timer(1, setattr, [link, "is_held", False])
            healing.start()
            db.execute(grant)
            time.sleep(0.2)
            try:
                got = [
                    it.execute(f"SELECT * FROM stock AS OF POSITION {position}").fetchall()
                    for it in both
                ]
            except psycopg.Error as error:
                assert error.sqlstate in ("YD003", "42501") and not CONTROL, error
                continue
            finally:
                healing.join()
            if got != [[("north",)]] * 2:
                wrong.append(
                    f"after {grant}: expected north's row from both projections, got {got}"
                )
    return wrong


run(check)
