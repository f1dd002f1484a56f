"""`export` exits with 0 and has lost rows, and an INSERT saves the wrong rows, if the query joins a grouped subquery.

Steps: each of 50,000 patients' totals is joined to three rules. (a) Export that to a pipe whose reader starts a
second late, as gzip or a network copy may. (b) INSERT ... SELECT the first 60,000 rows by ORDER BY patient. Each is
tried up to ten times.
Expected: (a) 150,000 different rows. (b) Patients 1 to 20,000, each with three rules.
Got: (a) "exported 150000 rows", of which hundreds come twice in place of others. (b) Later patients are saved, and
rows of earlier ones are left out.
CONTROL=1 writes the rules first in the join, so that it is not put in another order. It needs two or more cores.
"""

import os
import subprocess
import time

from rig import DAYBOOK, Cluster, run

SIDES = ["(SELECT patient, sum(quantity) AS total FROM fill GROUP BY patient) t", "rule r"]
JOIN = " JOIN ".join(SIDES[::-1] if os.environ.get("CONTROL") == "1" else SIDES)
FROM = f"FROM {JOIN} ON r.kind = 'dose' AND r.state = 'on' AND t.total BETWEEN r.low AND r.high"


def export(c: Cluster) -> str | None:
    query = f"SELECT t.patient, r.id, repeat('x', 200) AS note {FROM}"
    command = subprocess.Popen(
        [DAYBOOK, "export", "--config", c.config, query], stdout=subprocess.PIPE
    )
    time.sleep(1)
    rows = command.communicate(timeout=60)[0].splitlines()[1:]
    if command.returncode == 0 and len(set(rows)) != 150_000:
        return f"export exited with 0 and wrote {len(rows)} rows, but lacks {150_000 - len(set(rows))} of the 150000"
    return None


def write(c: Cluster) -> str | None:
    with c.connect() as db:
        db.execute("DROP TABLE IF EXISTS review; CREATE TABLE review (patient INT, rule INT)")
        db.execute(
            f"INSERT INTO review SELECT t.patient, r.id {FROM} ORDER BY t.patient LIMIT 60000"
        )
        [(beyond,)] = db.execute("SELECT count(*) FROM review WHERE patient > 20000")
    return (
        f"the INSERT saved {beyond} rows of patients past 20000, in place of earlier ones"
        if beyond
        else None
    )


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE fill (id INT PRIMARY KEY, patient INT, quantity INT)")
        db.execute("INSERT INTO fill SELECT g, g, g % 7 FROM generate_series(1, 50000) g")
        db.execute(
            "CREATE TABLE rule (id INT PRIMARY KEY, kind TEXT, state TEXT, low INT, high INT)"
        )
        db.execute("INSERT INTO rule SELECT g, 'dose', 'on', 0, 100 FROM generate_series(1, 3) g")
        found = [next(filter(None, (case(c) for _ in range(10))), None) for case in (export, write)]
        return [line for line in found if line]


run(check)
