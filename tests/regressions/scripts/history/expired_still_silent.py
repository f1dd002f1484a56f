"""Questions about an expired span get other rows, and not YD002. CONTROL=1 sets no horizon."""

import psycopg
from expiry import check_expiry
from rig import Cluster, run


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int)")
        db.execute("SET daybook.request_id = 'a'")
        db.execute("INSERT INTO rx VALUES (1, 30), (2, 1)")
        old = position(db)
        db.execute("RESET daybook.request_id")
        db.execute("UPDATE rx SET n = 31")
        db.execute("DELETE FROM rx WHERE id = 2")
        horizon = position(db)
        db.execute("UPDATE rx SET n = 32")
        db.execute(f"""CREATE TABLE incident (rx int, at bigint, day date);
            INSERT INTO incident VALUES (2, {old}, '2019-01-01'), (1, {position(db)}, '2027-01-01')""")
        h = "history('rx')"
        questions = [
            f"SELECT rx FROM incident WHERE (rx, at) IN (SELECT id, _position FROM {h})",
            f"SELECT id FROM {h} WHERE _op = 'insert' GROUP BY id HAVING max(_position) <= {old}",
            f"SELECT id FROM (SELECT DISTINCT ON (id) * FROM {h} WHERE n = 30 ORDER BY id, _position DESC) x WHERE _position = {old}",
            f"SELECT id FROM {h} GROUP BY id HAVING min(CASE WHEN _op = 'insert' THEN _position END) <= {old}",
            f"SELECT n / 30 FROM {h} GROUP BY 1 HAVING max(_position) <= {old}",
            f"SELECT sum(CASE WHEN _position = at THEN n END) FROM incident JOIN {h} ON id = rx",
            f"SELECT rx FROM incident JOIN {h} ON id = rx GROUP BY rx, at HAVING min(_position) <= at",
            f"SELECT n FROM {h} JOIN daybook.log ON position = _position WHERE request_id = 'a' OR request_id = 'b'",
            f"SELECT id FROM rx WHERE (SELECT min(_position) FROM {h} x WHERE x.id = rx.id) IN (1, {old})",
            f"SELECT id FROM (SELECT id, max(_position) OVER (PARTITION BY id ORDER BY _position) p FROM {h}) x WHERE p = {old}",
        ]
        return check_expiry(db, questions, horizon)


run(check)
