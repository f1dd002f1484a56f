"""A console user can keep what a query asked for out of sight of an officer who reads the read log with psql.

Steps: post to /api/query the statement SELECT 1 /*<zero byte>*/, * FROM rx WHERE patient = 'VIP'. It is answered.
Then read its record's text as libpq hands it to psql and other C programs, up to the first zero byte.
Expected: 22021, as for a zero byte in a string, or the whole statement. No text of PostgreSQL's holds that byte.
Got: daybook.reads and daybook.readers() send the byte on, and psql shows the statement as "SELECT 1 /*".
A parameter may hold one too.

With CONTROL=1 the comment holds a space.
"""

import http.client
import json
import os
import ssl

from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def post(c: Cluster, path: str, body: dict, token: str = "") -> tuple[int, dict]:
    trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
    web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=20)
    headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
    web.request("POST", path, json.dumps(body), headers)
    response = web.getresponse()
    return response.status, json.loads(response.read())


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute("""
            CREATE ROLE nosy LOGIN PASSWORD 'pw';
            CREATE TABLE rx (id int PRIMARY KEY, patient text);
            INSERT INTO rx VALUES (1, 'VIP');
            GRANT SELECT ON rx TO nosy""")
        token = post(c, "/api/login", {"role": "nosy", "password": "pw"})[1]["token"]
        comment = " " if CONTROL else "\0"
        status, page = post(
            c,
            "/api/query",
            {"sql": f"SELECT 1 /*{comment}*/, * FROM rx WHERE patient = 'VIP'"},
            token,
        )
        if status != 200:
            print(f"refused: {page}")
            return []
        records = "SELECT statement FROM daybook.reads WHERE role = 'nosy' AND kind = 'read'"
        shown = wait_for("the record", lambda: admin.execute(records).fetchall())[0][0].split("\0")[
            0
        ]
        return (
            []
            if "FROM rx" in shown
            else [f"nosy was shown {page['rows']}, and psql shows only {shown!r}"]
        )


run(check)
