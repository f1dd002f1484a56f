"""A timeline calls a live record deleted, or leaves out a change to its table.

Steps: for each seed, random writes and renames on a table whose rows may share an id, until the duplicates are removed and
the id becomes the key. More writes follow, and at last the horizon moves.
Expected, for each id and position: the version in force is a delete only if the table had no row with that id, and
otherwise has a value of such a row. Each of those rows has its version. Every rename between its first and last versions is listed.
CONTROL=1 declares the key in `CREATE TABLE`.
"""

import contextlib
import http.client
import json
import os
import random
import ssl
from typing import Any

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SEEDS = 40
IDS = range(1, 4)


class Story:
    """A table, and what it held after each entry. No two writes give the same `n`."""

    def __init__(self, db: psycopg.Connection[Any], seed: int) -> None:
        self.db, self.name, self.dice = db, f"t{seed}", random.Random(seed)
        self.states: dict[int, list[tuple[int, int]]] = {}
        self.renames: list[int] = []
        self.count = self.keyed = 0
        key = "PRIMARY KEY" if CONTROL else ""
        db.execute(f"CREATE TABLE {self.name} (id INT {key}, n INT, c0 INT)")
        for _ in range(14):
            self.step()
        if not CONTROL:
            last = self.dice.choice(["min", "max"])
            kept = f"SELECT {last}(n) FROM {self.name} GROUP BY id"
            self.commit(f"DELETE FROM {self.name} WHERE n NOT IN ({kept})")
            self.keyed = self.commit(f"ALTER TABLE {self.name} ADD PRIMARY KEY (id)")
        for _ in range(6):
            self.step()

    def commit(self, sql: str) -> int:
        with contextlib.suppress(psycopg.errors.UniqueViolation):
            self.db.execute(sql)
        rows = self.db.execute(f"SELECT id, n FROM {self.name}").fetchall()
        at = int(self.db.info.parameter_status("daybook.position") or 0)
        self.states[at] = rows
        return at

    def step(self) -> None:
        if self.dice.random() < 0.15:
            number = len(self.renames)
            self.db.execute(f"ALTER TABLE {self.name} RENAME c{number} TO c{number + 1}")
            self.renames.append(int(self.db.info.parameter_status("daybook.position") or 0))
        else:
            self.commit("; ".join(self.write() for _ in range(self.dice.randint(1, 2))))

    def write(self) -> str:
        self.count += 1
        rows = next(reversed(self.states.values()), [])
        key, one = self.dice.choice(IDS), self.dice.choice(rows or [(0, 0)])[1]
        insert = f"INSERT INTO {self.name} VALUES ({key}, {self.count})"
        changes = [
            f"UPDATE {self.name} SET n = {self.count} WHERE n = {one}",
            f"UPDATE {self.name} SET id = {key}, n = {self.count} WHERE n = {one}",
            f"DELETE FROM {self.name} WHERE n = {one}",
        ]
        return self.dice.choice([insert, insert, *changes])

    def faults(self, key: int, events: list[dict[str, Any]], horizon: int) -> list[str]:
        versions = [it for it in events if it["op"] != "rename column"]
        fields = [field for it in versions if it["op"] != "delete" for field in it["fields"]]
        ever_shown = {int(it["new"]) for it in fields if it["name"] == "n"}
        wrong = []
        for at, rows in self.states.items():
            own = (
                it for it in versions if int(it["position"]) <= at and not it.get("isOfAnotherRow")
            )
            in_force = next(own, {"op": "delete", "fields": []})
            shown = [int(it["new"]) for it in in_force["fields"] if it["name"] == "n"]
            held = [n for id_, n in rows if id_ == key]
            # Up to the key, a row is also followed through the times when it had another id.
            then = self.states.get(min(at, self.keyed), [])
            possible = held or [n for id_, n in then if id_ != key]
            is_right = not held if in_force["op"] == "delete" else shown and shown[0] in possible
            if at >= horizon and not (is_right and ever_shown.issuperset(held)):
                wrong.append(f"{self.name}, id {key} at {at}: {in_force}, but the table had {rows}")
        places = [int(it["position"]) for it in versions] or [0]
        listed = [int(it["position"]) for it in events if it not in versions]
        due = [at for at in self.renames if max(min(places), horizon) < at < max(places)]
        return wrong + [
            f"{self.name}, id {key}: no rename at {at}" for at in due if at not in listed
        ]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE auditor LOGIN SUPERUSER PASSWORD 'pw'")
        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=60)
        headers = {"Content-Type": "application/json"}

        def post(path: str, body: object) -> Any:
            web.request("POST", f"/api/{path}", json.dumps(body), headers)
            answer = web.getresponse()
            assert answer.status == 200, answer.read()
            return json.load(answer)

        token = post("login", {"role": "auditor", "password": "pw"})["token"]
        headers["Authorization"] = f"Bearer {token}"
        wrong = []
        for seed in range(SEEDS):
            story = Story(db, seed)
            tables = post("tables", str(max(story.states)))
            table = next(it["id"] for it in tables if it["is"]["name"] == story.name)
            for horizon in (0, story.dice.choice(list(story.states))):
                if horizon:
                    db.execute(f"CALL daybook.advance_horizon({horizon})")
                for key in IDS:
                    events = post("timeline", {"table": table, "key": [str(key)]})["events"]
                    wrong += story.faults(key, events, horizon)
        return wrong


run(check)
