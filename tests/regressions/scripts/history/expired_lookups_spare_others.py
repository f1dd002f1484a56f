"""The checks of two lookups, of a window's tests and of a column's IN refuse only the rows that ask for expired versions.

Expected: YD002 for those, the answer from before the horizon for the others, and one outcome for a
hidden row and for no row. CONTROL=1 sets no horizon.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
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
        for place, shape in enumerate(SHAPES):
            db.execute(f"""CREATE VIEW v{place} AS {shape.format("incident")} WHERE patient || '' <> 'cy';
                GRANT SELECT ON v{place} TO reader""")
            db.execute(f"""CREATE VIEW whole{place} AS {shape.format("incident").replace("DISTINCT", "")};
                GRANT SELECT ON whole{place} TO reader""")
        asked = [f"{it.format('incident')} WHERE patient = " for it in SHAPES]
        refused = [f"{it}'{who}'" for it in asked for who in ("bob", "cy")]
        kept = [f"{it}'al'" for it in asked] + [
            f"{asked[0]}'di'",
            f"SELECT {KNOWN} FROM incident ORDER BY at DESC LIMIT 1",
            f"SELECT k FROM (SELECT at, {KNOWN} AS k FROM incident) s ORDER BY at DESC LIMIT 1",
            f"SELECT k FROM (SELECT at, {KNOWN} AS k FROM incident ORDER BY until) s JOIN rx ON _position = at",
            f"SELECT sum(CASE WHEN _position > {horizon} THEN n END) OVER () FROM history('rx') WHERE _until IS NULL AND id = 2",
        ]
        before = {sql: db.execute(sql).fetchall() for sql in refused + kept}
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({horizon})")
            before |= dict.fromkeys(refused, "YD002")
        wrong = [
            f"{sql} gave {now}, not {was}"
            for sql, was in before.items()
            if (now := ask(db, sql)) != was
        ]
        reader = c.connect(user="reader", password="pw")
        hiding = [it.format("shown") for it in SHAPES]
        views = [f"v{it}" for it in range(len(SHAPES))]
        if not CONTROL:
            # These joins drop cy only once its record has expired.
            views += [f"whole{it}" for it in range(4)]
        for sql in hiding + [f"SELECT * FROM {it}" for it in views]:
            hidden, absent = (
                ask(reader, f"{sql} WHERE patient = '{who}'") for who in ("cy", "zed")
            )
            if hidden != absent or hidden not in ([], "YD002"):
                wrong.append(f"{sql} gave {hidden} for a hidden row, and {absent} for none")
        return wrong


run(check)
