"""One request keeps the thread that serves every client and talks to the log.

Steps: for each case, start a quiet cluster. A role sets statement_timeout to 500 ms and sends the request.
Half a second later another client, already connected, looks up one row.
Expected: the lookup is answered at once. The request may succeed, be refused or time out.
Got: no answer within 3 s. The projection also answers no /health, cancel request or SIGTERM, and writes that
are under way end with 40003. The script lasts several seconds. The parser's time doubles with each level.
"""

import json
import threading
import time

import psycopg
from rig import MODES, Cluster, run, set_mode

SLOW = "regexp_count(repeat('a', 400000), 'a*b|a')"
NUMBERS = json.dumps(list(range(100_000)))
CASES = {
    "a script of 20,000 small range reads": (
        f"SELECT sum(id{'+id' * 20}) FROM t WHERE id BETWEEN 1 AND 600;" * 20_000,
        None,
    ),
    "an argument of EXECUTE": (f"PREPARE p (int) AS SELECT $1; EXECUTE p ({SLOW})", None),
    "a CHECK with a pattern, in a one-row INSERT": (
        "INSERT INTO checked VALUES (1, %s)",
        ["a" * 400_000],
    ),
    "@> on two JSONB parameters of 700 KB": ("SELECT %s::jsonb @> %s::jsonb", [NUMBERS, NUMBERS]),
    "@> in an UPDATE by key": ("UPDATE docs SET n = 1 WHERE id = 1 AND doc @> doc", None),
    "a JSONB parameter of 10 KB": (
        "SELECT %s::jsonb IS NULL",
        ["[" + ",".join(["1e131071"] * 1100) + "]"],
    ),
    "parsing 400 bytes": ("SELECT " + "trim(a." * 50 + "b" + ")" * 50, None),
}
SETUP = f"""
    CREATE TABLE t (id int PRIMARY KEY);
    INSERT INTO t SELECT generate_series(1, 1000);
    CREATE TABLE checked (id int PRIMARY KEY, s text CHECK (regexp_count(s, '[a-z]*@|[a-z]') > 0));
    CREATE TABLE docs (id int PRIMARY KEY, n int, doc jsonb);
    INSERT INTO docs VALUES (1, 0, '{NUMBERS}');
    CREATE ROLE app LOGIN PASSWORD 'app';
    GRANT ALL ON t, checked, docs TO app;
"""


def send(db: psycopg.Connection, sql: str, parameters: list[str] | None = None) -> threading.Thread:
    def work() -> None:
        try:
            db.execute(sql, parameters)
        except psycopg.Error:
            pass

    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    return thread


def is_frozen_by(mode: str, sql: str, parameters: list[str] | None) -> bool:
    with Cluster() as c:
        c.connect().execute(SETUP)
        set_mode(c.connect(), mode, "app")
        app = c.connect(user="app", password="app", options="-c statement_timeout=500")
        bystander = c.connect()
        # A projection that has been busy uses more threads for a second or two.
        time.sleep(1.5)
        bystander.execute("SELECT 1")
        request, until = send(app, sql, parameters), time.monotonic() + 3
        while request.is_alive() and time.monotonic() < until:
            time.sleep(0.5)
            lookup = send(bystander, "SELECT id FROM t WHERE id = 1")
            lookup.join(3)
            if lookup.is_alive():
                return True
    return False


def check() -> list[str]:
    frozen = [
        f"{mode}, {name}"
        for mode in MODES
        for name, case in CASES.items()
        if is_frozen_by(mode, *case)
    ]
    return [f"{name}: another client's lookup waited over 3 s" for name in frozen]


run(check)
