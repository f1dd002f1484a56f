"""After REVOKE, the repeat of an EXPLAIN ANALYZE is still given a stored error that quotes a row.

CONTROL=1 leaves out EXPLAIN ANALYZE.
"""

import os

import psycopg
from rig import Cluster, run

PREFIX = "" if os.environ.get("CONTROL") == "1" else "EXPLAIN ANALYZE"


def check():
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (secret text); INSERT INTO rx VALUES ('marked'); CREATE TABLE done (k int);
            CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT ALL ON rx, done TO app""")

        def send():
            with c.connect(user="app", password="pw") as app:
                try:
                    app.execute(f"""BEGIN; SET LOCAL daybook.request_id = 'once'; INSERT INTO done VALUES (1);
                        {PREFIX} SELECT (secret || '(')::regtype::text FROM rx; COMMIT""")
                except psycopg.Error as e:
                    return f"{e.sqlstate}: {e}"

        assert "marked" in send()
        db.execute("REVOKE ALL ON rx FROM app")
        again = send()
        return [again] if "marked" in again else []


run(check)
