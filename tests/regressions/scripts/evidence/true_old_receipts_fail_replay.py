"""True receipts of 0.3.0, of questions whose answers need no expired version, fail their replay.

Expected: each passes, as under the build before. CONTROL=1 sets no horizon.
"""

import os

from rig import Cluster, daybook, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, n int); CREATE ROLE reader LOGIN PASSWORD 'pw'"
        )
        [(old,), *_] = db.execute(
            "INSERT INTO rx VALUES (1, 1), (2, 2), (3, 3) RETURNING _position"
        )
        db.execute("DELETE FROM rx WHERE id = 3")
        [(horizon,), _] = db.execute("UPDATE rx SET n = n + 10 RETURNING _position")
        [(new,), _] = db.execute("UPDATE rx SET n = n + 10 RETURNING _position")
        db.execute(f"""CREATE TABLE incident (patient text PRIMARY KEY, rx int, at bigint, shop text);
            INSERT INTO incident VALUES ('ann', 1, {new}, 'a'), ('bob', 2, {old}, 'b');
            CREATE TABLE staff (shop text); INSERT INTO staff VALUES ('a');
            CREATE TABLE fill (id int PRIMARY KEY, rx int, at bigint, days int);
            INSERT INTO fill VALUES (1, 1, {new}, 7), (2, 2, {new}, 0);
            CREATE VIEW doses AS SELECT patient, n FROM incident JOIN history('rx') ON id = rx AND _position = at;
            CREATE VIEW sums AS SELECT shop, sum(CASE WHEN _position = at THEN n END) n
                FROM incident JOIN history('rx') ON id = rx GROUP BY shop;
            CREATE VIEW daily AS SELECT rx, sum(n / days) n
                FROM fill JOIN history('rx') h ON h.id = rx AND h._position = at GROUP BY rx""")
        questions = [
            "SELECT * FROM daily WHERE rx = 1",
            "SELECT * FROM doses ORDER BY patient LIMIT 1",
            "SELECT n FROM sums JOIN staff USING (shop)",
            f"SELECT id FROM history('rx') WHERE n > 10 GROUP BY id HAVING max(_position) > {old}",
        ]
        truth = [db.execute(sql).fetchall() for sql in questions]
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({horizon})")
        assert truth == [db.execute(sql).fetchall() for sql in questions]
        for n, sql in enumerate(questions):
            daybook(
                "receipt", "--config", c.config, "--out", c.scratch / f"{n}.json", sql
            ).check_returncode()
        db.execute("UPDATE rx SET n = 4")
    return questions


def check() -> list[str]:
    with Stored("0.3.0", make, projections=2, starts=False) as c:
        questions = c.made
        wrong = []
        for n, sql in enumerate(questions):
            got = daybook(
                "receipt",
                "verify",
                c.scratch / f"{n}.json",
                "--keys",
                c.config,
                "--log",
                c.dir / "log1",
            )
            wrong += [f"{sql}: {got.stderr.partition('FAILED')[2][:150]}"] * (got.returncode != 0)
        return wrong


run(check)
