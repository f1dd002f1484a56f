"""A query that was shown every row is missing from readers(), since a word in it is taken for a column.

Steps: a table has a column "current_role". A clerk asks for the rows `WHERE current_role = 'clerk'`. Without quotes the
word is the session's role, so every row is shown.
Expected: readers() lists the query for each record (P88), as 0.4.0 does.
Got: it is cleared as a search for a value that the record never had.

With CONTROL=1 the table has no such column.
"""

import os

from rig import Cluster, run

WORDS = {"current_role": "clerk", "current_schema": "public", "user": "clerk"}


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        admin = c.connect()
        admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'")
        clerk = c.connect(user="clerk", password="pw")
        for word, value in WORDS.items():
            column, table = "post" if os.environ.get("CONTROL") == "1" else word, f"by_{word}"
            admin.execute(f"""CREATE TABLE {table} (id int PRIMARY KEY, "{column}" text);
                INSERT INTO {table} VALUES (1, 'nurse'); GRANT SELECT ON {table} TO clerk""")
            query = f"SELECT * FROM {table} WHERE {word} = '{value}'"
            assert clerk.execute(query).fetchall() == [(1, "nurse")]
            readers = f"SELECT 1 FROM daybook.readers('{table}', '1') WHERE role = 'clerk'"
            if not admin.execute(readers).fetchall():
                wrong.append(f"readers() leaves out {query}")
    return wrong


run(check)
