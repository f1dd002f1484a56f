"""The new exemptions let questions about an expired span give no rows, and not YD002.

CONTROL=1 sets no horizon.
"""

from time import sleep

import psycopg
from expiry import check_expiry
from rig import Cluster, run


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int); INSERT INTO rx VALUES (1, 30)")
        sleep(0.05)
        db.execute("BEGIN; SET LOCAL daybook.request_id = 'req'; UPDATE rx SET n = 31; COMMIT")
        old = position(db)
        [(time,)] = db.execute("SELECT _time::text FROM rx")
        sleep(0.05)
        db.execute("UPDATE rx SET n = 32")
        horizon = position(db)
        db.execute("UPDATE rx SET n = 33")
        db.execute(
            f"CREATE TABLE incident (id int PRIMARY KEY, at bigint); INSERT INTO incident VALUES (1, {old})"
        )
        log = "daybook.log l ON l.position = h._position"
        ranked = "(SELECT n, _position AS p, row_number() OVER (PARTITION BY id ORDER BY _position DESC) AS r FROM history('rx')) h"
        questions = [
            f"SELECT p FROM (SELECT _position AS p, count(*) FILTER (WHERE _position > {horizon}) FROM history('rx') GROUP BY 1) g WHERE p = {old}",
            f"SELECT n FROM history('rx') h JOIN {log} WHERE l.time BETWEEN '{time}' AND '{time}'",
            f"SELECT n FROM history('rx') h JOIN {log} WHERE l.request_id = 'req'",
            f"SELECT n FROM history('rx') h LEFT JOIN {log} WHERE l.position = {old}",
            f"SELECT n FROM history('rx') h JOIN (SELECT position FROM daybook.log WHERE position = {old}) l ON l.position = h._position",
            f"SELECT n FROM {ranked} WHERE r > 1 AND p = {old}",
            f"SELECT n FROM {ranked} JOIN incident ON at = p",
            f"SELECT n FROM (SELECT DISTINCT ON (n) n, _position AS p FROM history('rx') ORDER BY n, _position DESC) h WHERE p = {old}",
            "SELECT n FROM history('rx') h LEFT JOIN incident i ON at = h._position WHERE i.id = 1",
            "SELECT n FROM history('rx') h WHERE EXISTS (SELECT FROM incident WHERE h._position BETWEEN at AND at)",
            "SELECT count(*) FILTER (WHERE _position = at) FROM incident i JOIN history('rx') h ON h.id = i.id",
            f"SELECT DISTINCT count(*) FILTER (WHERE _position = {old}) OVER () FROM history('rx')",
        ]
        assert all(db.execute(question).fetchall() for question in questions)
        return check_expiry(db, questions, horizon)


run(check)
