"""Two lookups, a window's tests and a column's IN are refused or answered by which rows they meet.

Expected: with no start, YD002 for every row, hidden and absent ones too. With a retained start, the answer from
before the horizon, and no rows for a hidden or an absent one. CONTROL=1 sets no horizon.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
BARE = "history('rx')"
KNOWN = "at IN (SELECT _position FROM history('rx'))"
BOTH = (
    "JOIN history('rx') a ON a.id = rx AND a._position = at"
    " JOIN history('rx') b ON b.id = rx AND b._position = until"
)
ALL = "JOIN history('rx') ON id = rx"
THEN = "max(n) FILTER (WHERE _position = at) OVER (PARTITION BY patient)"
SHAPES = [
    f"SELECT patient, a.n, b.n AS m FROM {{}} {BOTH}",
    f"SELECT patient, c.n FROM {{}} {BOTH} JOIN history('rx') c ON c.id = rx AND c._position = at",
    f"SELECT DISTINCT patient, {THEN} FROM {{}} {ALL}",
    f"SELECT DISTINCT patient, min(id) OVER (PARTITION BY patient, id), {THEN} FROM {{}} {ALL}",
    f"SELECT patient, CASE WHEN {KNOWN} THEN 1 END FROM {{}}",
]


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.DatabaseError as error:
        return error.sqlstate


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int)")
        [(old,), _] = db.execute("INSERT INTO rx VALUES (2, 2), (3, 3) RETURNING _position")
        db.execute("DELETE FROM rx WHERE id = 3")
        [(horizon,)] = db.execute("UPDATE rx SET n = n + 10 RETURNING _position")
        [(new,)] = db.execute("UPDATE rx SET n = n + 10 RETURNING _position")
        db.execute(f"""CREATE TABLE incident (patient text PRIMARY KEY, rx int, at bigint, until bigint);
            INSERT INTO incident VALUES ('al', 2, {new}, {new}), ('bob', 2, {old}, {old}),
                ('cy', 3, {old}, {old}), ('di', 3, {old}, {new});
            CREATE ROLE reader LOGIN PASSWORD 'pw';
            CREATE VIEW shown AS SELECT * FROM incident WHERE patient || '' = 'al';
            GRANT SELECT ON shown, rx TO reader""")
        start = f"history('rx', {horizon})"
        views = []
        for place, shape in enumerate(SHAPES):
            hiding = f"{shape.format('incident')} WHERE patient || '' <> 'cy'"
            db.execute(f"""CREATE VIEW bare{place} AS {hiding};
                CREATE VIEW started{place} AS {hiding.replace(BARE, start)};
                GRANT SELECT ON bare{place}, started{place} TO reader""")
            views.append((f"SELECT * FROM bare{place}", f"SELECT * FROM started{place}"))
        questions = [
            f"{it.format('incident')} WHERE patient = '{who}'"
            for it in SHAPES
            for who in ("al", "bob", "cy", "di", "zed")
        ] + [
            f"SELECT {KNOWN} FROM incident ORDER BY at DESC LIMIT 1",
            f"SELECT k FROM (SELECT at, {KNOWN} AS k FROM incident) s ORDER BY at DESC LIMIT 1",
            f"SELECT k FROM (SELECT at, {KNOWN} AS k FROM incident ORDER BY until) s JOIN rx ON _position = at",
            f"SELECT sum(CASE WHEN _position > {horizon} THEN n END) OVER () FROM history('rx') WHERE _until IS NULL AND id = 2",
        ]
        started = [it.replace(BARE, start) for it in questions]
        expected: dict[str, object] = {it: db.execute(it).fetchall() for it in questions + started}
        assert expected[started[0]] == [("al", 22, 22)]
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({horizon})")
            expected |= dict.fromkeys(questions, "YD002")
        wrong = [
            f"{sql} gave {now}, not {was}"
            for sql, was in expected.items()
            if (now := ask(db, sql)) != was
        ]
        reader = c.connect(user="reader", password="pw")
        shown = [(it.format("shown"), it.format("shown").replace(BARE, start)) for it in SHAPES]
        for pair in shown + views:
            for sql, outcome in zip(pair, ([] if CONTROL else "YD002", [])):
                got = [ask(reader, f"{sql} WHERE patient = '{who}'") for who in ("cy", "zed")]
                if got != [outcome, outcome]:
                    wrong.append(f"{sql} gave {got} for a hidden row and for none, not {outcome}")
        return wrong


run(check)
