"""A reader's policy looks up a table that is altered, indexed or truncated after her transaction began.

Expected: her transaction goes on seeing row 1. Got: row 2, which her lookup found only later.
"""

from rig import Cluster, run

CHANGES = [
    "ALTER TABLE mine ADD note text",
    "CREATE INDEX ON mine (id)",
    "INSERT INTO mine SELECT generate_series(10, 3000); TRUNCATE mine; INSERT INTO mine VALUES (2)",
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, c.connect() as reader:
        db.execute("""CREATE ROLE clerk; CREATE TABLE rx (id int PRIMARY KEY); CREATE TABLE mine (id int);
            INSERT INTO rx VALUES (1), (2); INSERT INTO mine VALUES (1); GRANT SELECT ON rx, mine TO clerk;
            ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON rx USING (id IN (SELECT id FROM mine))""")
        reader.execute("SET ROLE clerk")
        for change in CHANGES:
            db.execute("UPDATE mine SET id = 1")
            reader.execute("BEGIN")
            seen = [reader.execute("SELECT id FROM rx").fetchall()]
            db.execute("UPDATE mine SET id = 2")
            db.execute(change)
            db.execute("SELECT 1")
            seen.append(reader.execute("SELECT id FROM rx").fetchall())
            reader.execute("COMMIT")
            if seen != [[(1,)], [(1,)]]:
                wrong.append(f"across `{change}` she saw {seen}")
    return wrong


run(check)
