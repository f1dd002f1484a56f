"""A true receipt of 0.3.0, for one row of a view, must pass a replay though another of its rows asks for an expired version.

CONTROL=1 sets no horizon.
"""

import os

from rig import Cluster, daybook, run
from stored import Stored


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int)")
        [(old,)] = db.execute("INSERT INTO rx VALUES (1, 1) RETURNING _position")
        [(horizon,)] = db.execute("UPDATE rx SET n = 2 RETURNING _position")
        [(new,)] = db.execute("UPDATE rx SET n = 3 RETURNING _position")
        db.execute(f"""CREATE TABLE incident (patient text PRIMARY KEY, rx int, at bigint);
            INSERT INTO incident VALUES ('ann', 1, {new}), ('bob', 1, {old});
            CREATE VIEW v AS SELECT patient, n FROM incident JOIN history('rx') ON id = rx AND _position = at""")
        if os.environ.get("CONTROL") != "1":
            db.execute(f"CALL daybook.advance_horizon({horizon})")
    receipt, question = c.scratch / "receipt.json", "SELECT n FROM v WHERE patient = 'ann'"
    daybook("receipt", "--config", c.config, "--out", receipt, question).check_returncode()
    with c.connect() as db:
        db.execute("UPDATE rx SET n = 4")
    return receipt


def check() -> list[str]:
    with Stored("0.3.0", make, projections=2, starts=False) as c:
        receipt = c.made
        verdict = daybook("receipt", "verify", receipt, "--keys", c.config, "--log", c.dir / "log1")
        return [f"the true receipt fails: {verdict.stderr.strip()}"] * (verdict.returncode != 0)


run(check)
