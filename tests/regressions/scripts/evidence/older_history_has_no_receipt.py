"""On a table that release 0.2.0 stored, history() can have no receipt, and a true receipt of it fails its replay.

Steps: on 0.2.0, fill a table, add a column with a default, move the horizon past that, and get a receipt for the
versions that had no refills. Upgrade. The query, with a start, still gives those versions.
Expected: `receipt verify --log` passes the old receipt, and a new one can be had.
Got: the old one FAILS with "its statement fails on the replayed log: reading the log here is not supported", and
points at a correction that did not change this answer. A new receipt is refused with the same 0A000.

With CONTROL=1 the horizon is not moved.
"""

import json
import os

import psycopg
from rig import Cluster, daybook, run
from stored import Stored, switch_to

CONTROL = os.environ.get("CONTROL") == "1"
QUERY = "SELECT drug, _actor, _op FROM history('rx') WHERE coalesce(refills, 0) = 0"
RECEIPT = "SELECT daybook.receipt(%s, NULL, NULL)"


def make(c: Cluster) -> object:
    receipt = c.scratch / "receipt.json"
    with c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, drug text)")
        # More entries than the replay asks the log about one by one.
        for n in range(1, 51):
            db.execute(f"INSERT INTO rx VALUES ({n}, 'warfarin')")
        db.execute("INSERT INTO rx VALUES (51); ALTER TABLE rx ADD refills int DEFAULT 0")
        if not CONTROL:
            db.execute(
                f"CALL daybook.advance_horizon({db.info.parameter_status('daybook.position')})"
            )
        db.execute("UPDATE rx SET drug = 'apixaban' WHERE id = 1")
        receipt.write_text(db.execute(RECEIPT, [QUERY]).fetchall()[0][0])
    c.stop(*c.projections, *c.logs)
    # 0.2.0 showed the default in every version. 0.4.0 shows it only from the entry that added it.
    switch_to("0.4.0")
    later = c.scratch / "later.json"
    c.start(*c.ports)
    c.settle()
    with c.connect() as db:
        values = "SELECT refills FROM history('rx') WHERE id > 1"
        later.write_text(db.execute(RECEIPT, [values]).fetchall()[0][0])
    assert json.loads(later.read_text())["answer"]["rows"] == [[None]] * 49 + [["0"]]
    return receipt, later


def check() -> list[str]:
    with Stored("0.2.0", make) as c:
        receipt, later = c.made
        db, backup, wrong = c.connect(), c.scratch / "backup", []
        signed = json.loads(receipt.read_text())["answer"]["rows"]
        started = QUERY.replace("'rx'", "'rx', daybook.horizon()")
        assert [list(row)[:2] for row in db.execute(started)] == [it[:2] for it in signed]
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        for file in (receipt, later):
            verify = daybook(
                "receipt", "verify", file, "--keys", c.config, "--signers", 1, "--log", backup
            )
            if verify.returncode:
                wrong.append(f"{file.name} is refused: {verify.stderr.split('FAILED')[-1].strip()}")
        try:
            db.execute(RECEIPT, [started])
        except psycopg.Error as error:
            wrong.append(f"a query that is answered can have no receipt: {error}")
        return wrong


run(check)
