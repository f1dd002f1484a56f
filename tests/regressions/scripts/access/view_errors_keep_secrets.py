"""A view's errors tell its restricted reader nothing of what it hides, however she reaches it (S78).

Steps: a nurse may read some views, but not their table. `casting` fails in a column, on a value that it does not
show. `picking` and `drawing` fail in a condition, on a hidden row. She reads them in queries, writes, cursors,
prepared statements, the past, a view and a policy of her own, and again after a GRANT and a REVOKE.
Expected: no error quotes the bad value, and a true guess at the hidden row fares as a false one does.
CONTROL=1 stores a good value.
"""

import os

import psycopg
from rig import Cluster, run

IS_CONTROL = os.environ.get("CONTROL") == "1"
CODE = "2" if IS_CONTROL else "secret"
SCHEMA = f"""CREATE ROLE nurse LOGIN PASSWORD 'pw'; GRANT CREATE ON SCHEMA public TO nurse;
CREATE TABLE patient (id int PRIMARY KEY, code text, dx text);
INSERT INTO patient VALUES (1, '1', 'flu'), (2, '{CODE}', 'gout'), (3, '1', 'flu');
CREATE VIEW casting AS SELECT id, code::int AS n FROM patient;
CREATE VIEW picking AS SELECT id, dx FROM patient WHERE code::int = 1;
CREATE VIEW drawing AS SELECT id, dx FROM patient WHERE code::int = 1 AND pg_sleep(0) IS NOT NULL;
CREATE VIEW long AS SELECT CASE WHEN g = 300000 THEN code::int END FROM patient, generate_series(1, 300000) g WHERE id = 2;
GRANT SELECT ON casting, picking, drawing, long TO nurse"""
READS = [
    "SELECT * FROM casting",
    "SELECT n FROM casting WHERE id = 2",
    "SELECT id FROM casting WHERE n > 0",
    "SELECT (SELECT max(n) FROM casting)",
    "SELECT * FROM casting AS OF POSITION {position}",
    "SELECT * FROM own_casting",
    "INSERT INTO note SELECT n FROM casting",
    "UPDATE note SET id = n FROM casting WHERE casting.id = 2",
    "BEGIN; DECLARE c CURSOR FOR SELECT * FROM casting; FETCH ALL FROM c",
    "SELECT * FROM listed",
    # This one runs out of tries.
    "SELECT k FROM (SELECT DISTINCT n, k FROM casting JOIN generate_series(1, 1500000) k ON n = k) x WHERE k + 0 < 0",
]
GUESSES = [
    "SELECT id FROM picking WHERE dx = '{guess}'",
    "SELECT id FROM picking AS OF POSITION {position} WHERE id = 2 AND dx = '{guess}'",
    "SELECT id FROM own_picking WHERE dx = '{guess}'",
    "SELECT id FROM drawing WHERE dx = '{guess}'",
    "DELETE FROM note WHERE id + 1 IN (SELECT id FROM picking WHERE dx = '{guess}')",
    "UPDATE note SET id = 1 FROM picking WHERE dx = '{guess}'",
    "BEGIN; DECLARE c CURSOR FOR SELECT id FROM picking WHERE dx = '{guess}'; FETCH ALL FROM c",
    "SET app.guess = '{guess}'; SELECT id FROM own_picking WHERE dx = current_setting('app.guess')",
    "SELECT id FROM guessed WHERE dx = '{guess}'",
]
HER_OWN = """CREATE TABLE note (id int); INSERT INTO note VALUES (1);
CREATE VIEW own_casting AS SELECT * FROM casting WHERE n <> 0; CREATE VIEW own_picking AS SELECT * FROM picking;
CREATE TABLE listed (id int); INSERT INTO listed VALUES (1);
CREATE POLICY own ON listed USING (id IN (SELECT n FROM casting));
CREATE TABLE guessed (id int, dx text); INSERT INTO guessed VALUES (1, 'gout'), (1, 'pox');
CREATE POLICY own ON guessed USING (NOT EXISTS (SELECT FROM picking p WHERE p.dx = guessed.dx));
ALTER TABLE listed ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
ALTER TABLE guessed ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"""


def outcome(db: psycopg.Connection, sql: str, *params: object) -> str:
    try:
        done = db.execute(sql, params or None, prepare=bool(params))
        while done.nextset():
            pass
        return str(done.fetchall() if done.description else done.statusmessage)
    except (psycopg.DataError, psycopg.errors.ProgramLimitExceeded) as error:
        return f"{error.sqlstate} {error}"
    finally:
        if sql.startswith("BEGIN"):
            db.execute("ROLLBACK")


def leaks(nurse: psycopg.Connection, position: int) -> list[str]:
    got = {sql: outcome(nurse, sql.format(position=position)) for sql in READS}
    wrong = [f"{sql} quotes the value: {it}" for sql, it in got.items() if "secret" in it]
    for sql in GUESSES:
        got = {
            it: outcome(nurse, sql.format(guess=it, position=position)) for it in ("gout", "pox")
        }
        wrong += [f"{sql} tells of the hidden row: {got}"] * (got["gout"] != got["pox"])
    return wrong


def prepared(nurse: psycopg.Connection) -> list[str]:
    return [
        outcome(nurse, "SELECT dx FROM picking WHERE id = %s", 1),
        outcome(nurse, "SELECT n FROM casting WHERE id = %s", 2),
    ]


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute(SCHEMA)
        nurse = c.connect(user="nurse", password="pw")
        nurse.execute(HER_OWN)
        [(position,)] = admin.execute("SELECT max(position) FROM daybook.log")
        wrong = leaks(nurse, position)
        if "mistake" not in outcome(
            nurse, "SELECT n FROM casting WHERE ('mistake' || id)::int = 1"
        ):
            wrong.append("her own error has lost its value")

        before = prepared(nurse)
        admin.execute("GRANT SELECT ON patient TO nurse")
        lookup, cast = prepared(nurse)
        if lookup != "[('flu',)]" or not (IS_CONTROL or "secret" in cast):
            wrong.append(f"with a grant on the table she gets {lookup} and {cast}")
        nurse.execute("BEGIN; DECLARE early CURSOR FOR SELECT * FROM long; FETCH 1 FROM early")
        admin.execute("REVOKE SELECT ON patient FROM nurse")
        try:
            late = outcome(nurse, "FETCH ALL FROM early")
        except psycopg.errors.InsufficientPrivilege as error:
            late = str(error)
        nurse.execute("ROLLBACK")
        if "secret" in late:
            wrong.append(f"a cursor from before the REVOKE quotes the value: {late}")
        if (after := prepared(nurse)) != before or "secret" in str(after):
            wrong.append(f"her prepared statements gave {before} at first, and now {after}")
        return wrong


run(check)
