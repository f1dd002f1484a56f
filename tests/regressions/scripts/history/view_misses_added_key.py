"""Through a view that is older than the key's column, history() and diff() ignore a primary key that was added later.

CONTROL=1 adds the column before the views are made. The key still comes after them.
"""

import os

from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()

        def position(sql: str) -> int:
            admin.execute(sql)
            return int(admin.info.parameter_status("daybook.position"))

        admin.execute(
            "CREATE TABLE rx (drug TEXT, qty INT); CREATE TABLE audit (a BIGINT, b BIGINT)"
        )
        admin.execute("INSERT INTO rx VALUES ('x', 30), ('y', 60)")
        if os.environ.get("CONTROL"):
            admin.execute("ALTER TABLE rx ADD id INT")
        queries = {
            "changes": "SELECT drug, qty, _op FROM audit, LATERAL diff('rx', a, b) d",
            "versions": "SELECT drug, qty, _op, _position, _until FROM history('rx')",
        }
        for name, query in queries.items():
            admin.execute(f"CREATE VIEW {name} AS {query}")
        admin.execute("ALTER TABLE rx ADD IF NOT EXISTS id INT")
        admin.execute("UPDATE rx SET id = qty")
        a = position("ALTER TABLE rx ADD PRIMARY KEY (id)")
        b = position("TRUNCATE rx; INSERT INTO rx VALUES ('x', 30, 30), ('y', 61, 60)")
        admin.execute(f"INSERT INTO audit VALUES ({a}, {b})")
        wrong = []
        for name, query in queries.items():
            direct, viewed = (
                admin.execute(it).fetchall() for it in (query, f"SELECT * FROM {name}")
            )
            if direct != viewed:
                wrong.append(f"the view {name} gives {viewed}, and its own query {direct}")
        return wrong


run(check)
