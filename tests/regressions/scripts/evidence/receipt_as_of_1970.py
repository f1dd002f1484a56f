"""A receipt for a query AS OF TIME 'now', 'today' or 'yesterday' is answered as of 1970.

Steps: read a table, then ask how many reads there were AS OF TIME 'now', once directly and once with a receipt.
Check the receipt against a replay of the log. Do the same for the table itself.
Expected: the receipt has the direct answer, or is refused because such a time cannot be reproduced.
Got: it is signed at position 0 with a count of 0, and `receipt verify --log` says ok. For the table, the
refusal says that it does not exist.
"""

import json
import time

import psycopg
from rig import Cluster, daybook, run

READS = "SELECT count(*) FROM daybook.reads AS OF TIME 'now' WHERE statement = 'SELECT * FROM rx'"


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1)")
        db.execute("SELECT * FROM rx")
        time.sleep(1)
        [(direct,)] = db.execute(READS)
        assert direct == 1

        file, backup = c.scratch / "receipt.json", c.scratch / "backup"
        if daybook("receipt", "--url", c.url, "--out", file, READS).returncode == 0:
            receipt = json.loads(file.read_text())
            daybook("backup", "--config", c.config, "--to", backup).check_returncode()
            verified = daybook(
                "receipt", "verify", file, "--keys", c.config, "--signers", 1, "--log", backup
            )
            if (rows := receipt["answer"]["rows"]) != [["1"]]:
                wrong.append(
                    f"the query gives 1; its receipt {rows} at {receipt['time']}, verify exits {verified.returncode}"
                )
        try:
            db.execute(
                "SELECT daybook.receipt(%s, '{}', NULL)", ["SELECT * FROM rx AS OF TIME 'now'"]
            )
        except psycopg.errors.UndefinedTable as error:
            wrong.append(f"a receipt of a table that exists now: {error}")
        except psycopg.Error as error:
            print(f"refused: {error}")
    return wrong


run(check)
