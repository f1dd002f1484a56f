"""The console shows a shop another shop's values, or fails on a record that came from another shop.

Steps: a table gets its shop column late, and a policy. One record then moves to Ann's shop.
Expected: her timeline, query, CSV and receipt have her rows alone, and her reads cannot be settled.
CONTROL=1 has the record in her shop from the start.
"""

import http.client
import json
import os
import ssl

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
STEPS = [
    "CREATE TABLE rx (id INT PRIMARY KEY)",
    "ALTER TABLE rx ADD shop TEXT",
    "CREATE TABLE staff (who TEXT PRIMARY KEY, shop TEXT); INSERT INTO staff VALUES ('ann', 'north')",
    "CREATE ROLE ann LOGIN PASSWORD 'pw'; GRANT SELECT ON rx, staff TO ann",
    f"INSERT INTO rx VALUES (1, '{'north' if CONTROL else 'secret'}'), (2, 'secret')",
    "UPDATE rx SET shop = 'north' WHERE id = 1",
    "ALTER TABLE rx ENABLE ROW LEVEL SECURITY",
    "CREATE POLICY own ON rx USING (shop = (SELECT shop FROM staff WHERE who = current_user))",
]


def check() -> list[str]:
    with Cluster(projections=3) as c, c.connect() as db:
        for sql in STEPS:
            db.execute(sql.encode())
        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=60)
        headers = {"Content-Type": "application/json"}

        def post(path: str, body: object) -> str:
            web.request("POST", f"/api/{path}", json.dumps(body), headers)
            return web.getresponse().read().decode()

        token = json.loads(post("login", {"role": "ann", "password": "pw"}))["token"]
        headers["Authorization"] = f"Bearer {token}"
        table = json.loads(post("tables", db.info.parameter_status("daybook.position")))[0]["id"]
        record, question = {"table": table, "key": ["1"]}, {"sql": "SELECT * FROM rx"}
        shown = {path: post(path, record) for path in ("timeline", "timeline-csv")}
        shown |= {path: post(path, question) for path in ("query", "csv", "receipt")}
        found = [
            f"{path}: {it}" for path, it in shown.items() if "secret" in it or "north" not in it
        ]
        if json.loads(hidden := post("timeline", record | {"key": ["2"]}))["events"]:
            found.append(f"another shop's timeline: {hidden}")

        file, receipt = c.scratch / "receipt.json", json.loads(shown["receipt"])
        for role, is_true in [("ann", True), ("admin", False)]:
            file.write_text(
                json.dumps(receipt | {"policies": receipt["policies"] | {"role": role}})
            )
            verdict = daybook("receipt", "verify", file, "--keys", c.config)
            if (verdict.returncode == 0) != is_true:
                found.append(f"a receipt under the policies of {role}: {verdict.stderr}")
        reads = db.execute(
            "SELECT position FROM daybook.readers('rx', '1') WHERE role = 'ann' AND certainty = 'possible'"
        )
        if (positions := set(reads)) != {(None,)}:
            found.append(
                f"reads under a policy are offered for settling, or are missing: {positions}"
            )
        return found


run(check)
