"""Views, checks and defaults of 0.3.0 mean what they did, in forms that new statements read anew.

Steps: under 0.3.0, store each form. Upgrade, give a view again, and convert a checked column.
Expected: the old answers from the stored ones, also through a new view, and PostgreSQL's from new ones.

"""

from rig import Cluster, run
from stored import Stored

KELVIN, CAFE = "\u212a", "cafe\u0301"
# Each is true in 0.3.0, and false in PostgreSQL.
FORMS = [
    "nullif(19.99::real, 0)::text <> '19.99'",
    "NOT '-5' ~ '^[+--]?[0-9]+$'",
    "'-' NOT SIMILAR TO '[+--]'",
    f"'{KELVIN}' ~* '[a-z]'",
    f"'{KELVIN}' ~* ANY (ARRAY['k'])",
    rf"regexp_replace('{CAFE}', 'e\M', '') = '{CAFE}'",
    "'\u4e00' !~* '[[:upper:]]'",
]
IN_VIEWS = [
    *FORMS,
    "(SELECT r NOT IN (19.99, 20, r + 1) FROM (VALUES (19.99::real)) v (r))",
    f"(SELECT count(*) = 2 FROM regexp_split_to_table('a{KELVIN}b', 'k', 'i'))",
]
QUERY = "SELECT ARRAY[" + ", ".join(IN_VIEWS) + "] AS a"
DEFAULT = "ARRAY[" + ", ".join(FORMS) + "]"


def make(c: Cluster) -> object:
    with c.connect() as db:
        test = f"n > 0 AND true = ALL ({DEFAULT})"
        db.execute(f"CREATE TABLE t (n int CHECK ({test}), a bool[] DEFAULT {DEFAULT})".encode())
        db.execute(f"CREATE VIEW v AS {QUERY}".encode())
        db.execute(r"CREATE VIEW braces AS SELECT ARRAY['a' ~ '\u{61}']")
        position = db.info.parameter_status("daybook.position")
    return position


def check() -> list[str]:
    with Stored("0.3.0", make) as c:
        position = c.made
        steps = {
            "SELECT * FROM v": True,
            "SELECT * FROM braces": True,
            f"SELECT * FROM v AS OF POSITION {position}": True,
            "INSERT INTO t VALUES (1) RETURNING a": True,
            "ALTER TABLE t ALTER n TYPE numeric; INSERT INTO t VALUES (2) RETURNING a": True,
            "CREATE VIEW over_v AS SELECT * FROM v; SELECT * FROM over_v": True,
            f"CREATE OR REPLACE VIEW v AS {QUERY}; SELECT * FROM v": True,
            QUERY: False,
            f"CREATE VIEW w AS {QUERY}; SELECT * FROM w": False,
            f"CREATE OR REPLACE VIEW v AS {QUERY} WHERE true; SELECT * FROM v": False,
            f"ALTER TABLE t ALTER a SET DEFAULT {DEFAULT}; INSERT INTO t VALUES (3) RETURNING a": False,
            "CREATE TABLE u (a bool[] CHECK (false = ALL ("
            + f"{DEFAULT}))); INSERT INTO u VALUES ('{{f}}') RETURNING a": False,
        }
        wrong = []
        with c.connect() as db:
            for sql, expected in steps.items():
                cursor = db.execute(sql.encode())
                while cursor.nextset():
                    pass
                [(found,)] = cursor.fetchall()
                if set(found) != {expected}:
                    wrong.append(f"{sql}: {found}")
        return wrong


run(check)
