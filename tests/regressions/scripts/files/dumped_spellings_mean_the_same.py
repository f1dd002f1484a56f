"""Spellings that PostgreSQL prints in a dump give its answers, in a query and in a view.

Got: each was refused. CONTROL=1 asks PostgreSQL twice.
"""

import os

import psycopg
from rig import Cluster, run
from servers import postgres

DOC = """'{"a": {"b": "x"}}'::jsonb"""
QUERIES = [
    "SELECT ('30'::interval day)::text",
    "SELECT ('1 year 2 mons 3 days 04:05:06'::interval hour + '1 day')::text",
    "SELECT (-'14 mons'::interval year * 2)::text",
    "SELECT '90'::interval minute::text",
    f"SELECT jsonb_extract_path_text({DOC}, VARIADIC ARRAY['a'::text, 'b'::text])",
    f"SELECT jsonb_extract_path({DOC}, VARIADIC ARRAY['a'::text, NULL::text])",
    """SELECT count(*) OVER (ORDER BY day
        RANGE BETWEEN '7 days'::interval PRECEDING AND '1 day'::interval day FOLLOWING) FROM rx""",
    "SELECT day FROM rx ORDER BY day FETCH FIRST (1) ROWS WITH TIES",
]


def answers(url: str) -> list[str]:
    found = []
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("""CREATE TABLE rx (day date);
            INSERT INTO rx VALUES ('2024-01-01'), ('2024-01-01'), ('2024-01-08'), ('2024-01-09')""")
        for sql in QUERIES:
            try:
                db.execute(f"CREATE VIEW v AS {sql}")
                rows = [sorted(db.execute(it).fetchall()) for it in (sql, "SELECT * FROM v")]
                db.execute("DROP VIEW v")
                found.append(str(rows))
            except psycopg.Error as error:
                found.append(str(error))
        db.execute("DROP TABLE rx CASCADE")
    return found


def check() -> list[str]:
    with Cluster() as c, postgres() as url:
        wanted, found = answers(url), answers(url if os.environ.get("CONTROL") == "1" else c.url)
    all_three = zip(QUERIES, wanted, found, strict=True)
    return [f"{sql}: expected {a}, got {b}" for sql, a, b in all_three if a != b]


run(check)
