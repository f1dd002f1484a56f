"""Deferred foreign keys hold at every position, while clients of two projections race."""

import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import servers
from psycopg.errors import ForeignKeyViolation, SerializationFailure

SCHEMA = """CREATE TABLE parent (id int PRIMARY KEY, n int DEFAULT 0);
CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent INITIALLY DEFERRED)"""
STEPS = [
    "INSERT INTO parent VALUES ({0}) ON CONFLICT (id) DO UPDATE SET n = parent.n + 1",
    "INSERT INTO child VALUES ({1}, {0}) ON CONFLICT (id) DO UPDATE SET parent = {0}",
    "DELETE FROM parent WHERE id = {0}",
    "DELETE FROM child WHERE parent = {0}",
]
ORPHANS = """SELECT count(*) FROM child AS OF POSITION %s
WHERE parent NOT IN (SELECT id FROM parent)"""


def client(url: str, seed: int) -> Counter[str]:
    draw, ends = random.Random(seed), Counter[str]()
    with psycopg.connect(url, autocommit=True, load_balance_hosts="random") as db:
        db.execute("SET daybook.wait_limit = '1min'")
        for _ in range(60):
            key = draw.randrange(3)
            steps = [step.format(key, draw.randrange(3)) for step in draw.choices(STEPS, k=3)]
            try:
                # A whole script may run again, or in a chain. Separate statements have been seen.
                if seed % 2:
                    db.execute("; ".join(steps).encode())
                else:
                    with db.transaction():
                        for sql in steps:
                            db.execute(sql.encode())
                ends["committed"] += 1
            except (ForeignKeyViolation, SerializationFailure) as error:
                ends[error.sqlstate or ""] += 1
    return ends


def test_no_position_has_an_orphan(tmp_path: Path) -> None:
    with servers.daybook(tmp_path / "db", projections=2) as url, psycopg.connect(url) as db:
        db.execute(SCHEMA)
        db.commit()
        with ThreadPoolExecutor(12) as threads:
            ends = sum(threads.map(client, [url] * 12, range(12)), Counter[str]())
        assert ends["committed"] > 100 and ends["23503"] > 20, ends
        changes = (
            "SELECT _position FROM history('parent') UNION SELECT _position FROM history('child')"
        )
        for (position,) in db.execute(changes).fetchall():
            assert db.execute(ORPHANS, [position]).fetchall() == [(0,)], position
