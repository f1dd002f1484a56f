"""A statement whose literals are made parameters has the outcome of the statement as written (W173's kind).

Steps: put each literal in each place of a write or a lookup, beside a column of each type. Send it as it is, and again
with one real parameter, which keeps its literals in place.
Expected: the same rows, types or error code, except that a lifted text which no row gets may be too long.
CONTROL=1 sends the second form twice.
"""

import itertools
import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """CREATE TABLE t (id int PRIMARY KEY, s smallint, n numeric(3,1), v varchar(3), c char(3), d date, at timestamp, x text);
INSERT INTO t VALUES (1, 2, 2.5, '2', '2', '2026-03-01', '2026-03-01 12:00')"""
# `@` is the literal, and `#` and `&` are a pair of columns.
PAIRS = [("s", "n"), ("n", "s"), ("v", "c"), ("c", "v"), ("d", "at"), ("at", "d")]
LITERALS = ["2", "2.50", "-2147483648", "99999", "'2'", "'2.5'", "'2   '", "'2026-03-01 18:00'"]
EXPRESSIONS = [
    "@",
    "# = @",
    "@ < #",
    "# + @",
    "# || @",
    "@::varchar(2)",
    "# IN (@, &)",
    "@ IN (#, &)",
    "@ BETWEEN # AND &",
    "coalesce(@, #, &)",
    "nullif(@, #)",
    "CASE @ WHEN # THEN & WHEN & THEN # END",
]
REACH_NO_ROW = [
    "UPDATE t SET # = @ WHERE id = 9 RETURNING #, ?",
    "INSERT INTO t (id) VALUES (2) ON CONFLICT (id) DO UPDATE SET # = @ RETURNING #, ?",
]
STATEMENTS = [
    "UPDATE t SET # = @ WHERE id = 1 RETURNING #, ?",
    "INSERT INTO t (id, #) VALUES (2, @) RETURNING #, ?",
    "INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET # = @ RETURNING #, ?",
    *REACH_NO_ROW,
    "DELETE FROM t WHERE # >= @ RETURNING id, ?",
    *(f"UPDATE t SET x = {it} WHERE id = 1 RETURNING x, ?" for it in EXPRESSIONS),
    *(f"SELECT id, {it}, ? FROM t WHERE id = 1" for it in EXPRESSIONS),
]


def outcome(db: psycopg.Connection, sql: str, as_written: bool) -> str:
    text = sql.replace("?", "%s" if as_written else "true")
    db.execute("BEGIN")
    try:
        cursor = db.execute(text.encode(), [True] if as_written else None, prepare=False)
        return repr((cursor.fetchall(), [it.type_code for it in cursor.description or []]))
    except psycopg.DatabaseError as error:
        return str(error.sqlstate)
    finally:
        db.execute("ROLLBACK")


def check() -> list[str]:
    wrong, answered = [], 0
    with Cluster() as c, c.connect() as db:
        db.execute(SCHEMA)
        for form, (one, other), literal in itertools.product(STATEMENTS, PAIRS, LITERALS):
            sql = form.replace("#", one).replace("&", other).replace("@", literal)
            lifted, written = outcome(db, sql, CONTROL), outcome(db, sql, True)
            answered += written.startswith("(")
            is_unused = form in REACH_NO_ROW and written == "22001" and lifted.startswith("(")
            if lifted != written and not is_unused:
                wrong.append(f"{sql} gives {lifted}, and as written {written}")
    assert answered > 500, f"only {answered} statements had an answer"
    return wrong


run(check)
