"""The feed's 42501 names a table by a name that another has taken, so the GRANT in its hint opens that one and does not help.

Steps: make `staging`, rename or drop it, and make another `staging`. Ask for the feed, and do as each refusal says.
Expected: every row, and no grant on the later table, which is outside the span. CONTROL=1 leaves the first one alone.
"""

import os

from feed import take_part
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
RENAME, DROP = "ALTER TABLE staging RENAME TO rx", "DROP TABLE staging"


def follow(change: str, names: str) -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE follower LOGIN PASSWORD 'pw';
            CREATE TABLE staging (id int PRIMARY KEY); INSERT INTO staging VALUES (1)""")
        end = db.info.parameter_status("daybook.position")
        if not CONTROL:
            db.execute(f"{change}; CREATE TABLE staging (salary int)".encode())
        if names:
            db.execute("GRANT SELECT ON staging TO follower")
        part = f"SELECT op, new FROM daybook.changes(0{names}) WHERE position <= {end}"
        got = take_part(db, c.connect(user="follower", password="pw"), part)
        wrong = [f"after {change}, {part} gave {got}"] * (got != [("insert", {"id": 1})])
        granted = (
            "SELECT table_name FROM information_schema.table_privileges WHERE grantee = 'follower'"
        )
        is_opened = not CONTROL and not names and ("staging",) in db.execute(granted).fetchall()
        return wrong + [f"after {change}, the hint opened the later table"] * is_opened


run(
    lambda: [
        line for it in (RENAME, DROP) for names in ("", ", 'staging'") for line in follow(it, names)
    ]
)
