"""Reports that keep few rows of a join with long texts are answered, however little disk they may use.

Steps: join 100,000 fills to 20 leaflets of 9,600 bytes. Count the distinct leaflets by branch, and take the first 10,000 by patient.
Expected: the answers, as from 0.4.0, which needs a few MiB for each.
Got: each row's leaflet was written to disk, until `query_disk_mib` gave 54000.

CONTROL=1 makes the leaflets short.
"""

import os
import re

import psycopg
from rig import Cluster, run

LENGTH = 32 if os.environ.get("CONTROL") == "1" else 9_600
JOINED = "fill JOIN drug ON drug.id = fill.drug"
ANSWERS = {
    f"SELECT count(DISTINCT leaflet) FROM {JOINED} GROUP BY fill.id % 3": [(20,)] * 3,
    f"SELECT sum(length(leaflet)) FROM (SELECT leaflet FROM {JOINED} ORDER BY patient LIMIT 10000) first": [
        (10_000 * LENGTH,)
    ],
}


def prepare(c: Cluster) -> None:
    limits = "query_memory_mib = 128\nquery_disk_mib = 128"
    c.config.write_text(re.sub(r"query_memory_mib = \d+", limits, c.config.read_text()))


def check() -> list[str]:
    wrong = []
    with Cluster(before_start=prepare) as c, c.connect() as db:
        db.execute(
            f"""CREATE TABLE drug (id INT PRIMARY KEY, leaflet TEXT);
                CREATE TABLE fill (id INT PRIMARY KEY, patient INT, drug INT);
                INSERT INTO drug SELECT n, repeat(md5(n::text), {LENGTH // 32}) FROM generate_series(0, 19) n;
                INSERT INTO fill SELECT n, n * 7919 % 100003, n % 20 FROM generate_series(1, 100000) n""".encode()
        )
        for sql, expected in ANSWERS.items():
            try:
                if (rows := db.execute(sql.encode()).fetchall()) != expected:
                    wrong.append(f"{sql} gives {rows}")
            except psycopg.errors.ProgramLimitExceeded as error:
                wrong.append(f"{sql}: {error.diag.message_primary}")
    return wrong


run(check)
