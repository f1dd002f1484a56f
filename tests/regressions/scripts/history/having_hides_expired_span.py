"""A bound on min() or max() of a version's stamp, in a span that has expired, gives no rows or other rows, and not YD002.

CONTROL=1 sets no horizon.
"""

from time import sleep

from expiry import check_expiry
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int)")
        db.execute("INSERT INTO rx VALUES (1, 30)")
        [(old, time)] = db.execute("SELECT _position, _time::text FROM rx")
        sleep(0.05)
        db.execute("UPDATE rx SET n = 31")
        horizon = int(db.info.parameter_status("daybook.position"))
        db.execute("UPDATE rx SET n = 32")
        questions = [
            f"SELECT id FROM history('rx') GROUP BY id HAVING min(_time) BETWEEN '{time}' AND '{time}'",
            f"SELECT id FROM history('rx') GROUP BY id HAVING min(_position) <= {old}",
            f"SELECT id FROM history('rx') GROUP BY id HAVING min(_position) > {old}",
            f"SELECT id FROM history('rx') GROUP BY id HAVING max(_position) FILTER (WHERE n = 30) = {old}",
            f"SELECT id FROM history('rx') GROUP BY id HAVING bool_or(_position = {old})",
            f"SELECT id FROM (SELECT id, min(_time) AS made FROM history('rx') GROUP BY id) g WHERE made <= '{time}'",
            f"SELECT id FROM rx WHERE (SELECT min(_position) FROM history('rx') h WHERE h.id = rx.id) = {old}",
            f"WITH RECURSIVE w AS (SELECT n, _position AS p FROM history('rx') UNION SELECT * FROM w) SELECT n FROM w WHERE p = {old}",
        ]
        return check_expiry(db, questions, horizon)


run(check)
