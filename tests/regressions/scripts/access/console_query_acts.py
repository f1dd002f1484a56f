"""A query in the console cancels a statement, ends a session through a view, or locks a row.

Steps: run each for the page and for a download. Expected: `25006`. CONTROL=1 runs only what was always refused.
"""

import http.client
import json
import os
import ssl

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as till:
        pid = till.info.backend_pid
        db.execute("CREATE TABLE rx (id SERIAL PRIMARY KEY); INSERT INTO rx VALUES (1)")
        db.execute("CREATE ROLE officer SUPERUSER LOGIN PASSWORD 'pw'")
        db.execute(f"CREATE VIEW calm AS SELECT pg_terminate_backend({pid}) AS ok".encode())
        queries = [
            "SELECT setval('rx_id_seq', 9)",
            "SELECT set_config('daybook.reason', 'x', false)",
        ]
        if not CONTROL:
            queries += [f"SELECT pg_cancel_backend({pid})", "SELECT * FROM calm"]
            queries += ["SELECT * FROM rx FOR UPDATE"]

        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=60)
        headers = {"Content-Type": "application/json"}

        def post(path: str, body: object) -> str:
            web.request("POST", f"/api/{path}", json.dumps(body), headers)
            return web.getresponse().read().decode()

        token = json.loads(post("login", {"role": "officer", "password": "pw"}))["token"]
        headers["Authorization"] = f"Bearer {token}"
        return [
            f"{sql} gave {said!r}"
            for sql in queries
            for path in ("query", "csv")
            if "25006" not in (said := post(path, {"sql": sql}))
        ]


run(check)
