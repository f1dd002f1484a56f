"""PostgreSQL's own programs, and a comparison of two of its databases."""

import os
import re
import subprocess
from itertools import count
from pathlib import Path

import psycopg
from psycopg.rows import TupleRow

NUMBERS = count()
OWN = "nspname !~ '^pg_' AND nspname <> 'information_schema'"
CLASSES = f"(SELECT c.* FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace AND {OWN}) c"
GRANTS = """ARRAY(SELECT grantee::regrole || privilege_type FROM aclexplode({})
                  WHERE privilege_type NOT IN ('TRIGGER', 'MAINTAIN') ORDER BY 1)"""
FACTS = {
    "schemas": f"""SELECT nspname, nspowner::regrole::text, obj_description(oid, 'pg_namespace'),
        {GRANTS.format("coalesce(nspacl, acldefault('n', nspowner))")} FROM pg_namespace WHERE {OWN}""",
    "relations": f"SELECT c.oid::regclass::text, relkind, relowner::regrole::text FROM {CLASSES}",
    "grants": f"""SELECT c.oid::regclass::text, {GRANTS.format("coalesce(relacl, acldefault('r', relowner))")}
        FROM {CLASSES} WHERE relkind IN ('r', 'v')""",
    "columns": f"""SELECT c.oid::regclass::text, rank() OVER (PARTITION BY c.oid ORDER BY attnum), attname,
            format_type(atttypid, atttypmod), attnotnull, attidentity, pg_get_expr(adbin, adrelid)
        FROM {CLASSES} JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE relkind IN ('r', 'v')""",
    # A check that was made before its column was widened shows no casts of its constants.
    "constraints": rf"""SELECT c.oid::regclass::text, conname,
            regexp_replace(pg_get_constraintdef(k.oid), '\((\d+)\)::bigint', '\1', 'g')
        FROM {CLASSES} JOIN pg_constraint k ON conrelid = c.oid AND contype <> 'n'""",
    "columns' grants": f"""SELECT c.oid::regclass::text, attname, {GRANTS.format("attacl")}
        FROM {CLASSES} JOIN pg_attribute ON attrelid = c.oid AND attacl IS NOT NULL""",
    "default grants": f"""SELECT defaclrole::regrole::text, nspname, defaclobjtype, {GRANTS.format("defaclacl")}
        FROM pg_default_acl LEFT JOIN pg_namespace n ON n.oid = defaclnamespace""",
    "types": f"""SELECT t.oid::regtype::text, typowner::regrole::text, format_type(typbasetype, typtypmod),
            typnotnull, pg_get_expr(typdefaultbin, 0),
            ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
            ARRAY(SELECT conname || pg_get_constraintdef(oid) FROM pg_constraint WHERE contypid = t.oid ORDER BY 1)
        FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace AND {OWN} WHERE typtype IN ('e', 'd')""",
    "policies": "SELECT * FROM pg_policies",
    "row security": f"SELECT c.oid::regclass::text, relrowsecurity, relforcerowsecurity FROM {CLASSES}",
    "indexes": f"SELECT pg_get_indexdef(c.oid) FROM {CLASSES} WHERE relkind = 'i'",
    "sequences": "SELECT seqrelid::regclass::text, seqstart, seqincrement FROM pg_sequence",
    "sequences' columns": """SELECT objid::regclass::text, pg_describe_object(refclassid, refobjid, refobjsubid)
        FROM pg_depend JOIN pg_sequence ON seqrelid = objid WHERE refobjsubid > 0""",
    "comments": """SELECT pg_describe_object(classoid, objoid, objsubid), description
        FROM pg_description WHERE objoid >= 16384""",
}


def psql(url: str, script: str) -> None:
    command = ["psql", "-Xq", "-v", "ON_ERROR_STOP=1", url]
    subprocess.run(command, input=script, check=True, text=True, stdout=subprocess.DEVNULL)


def pg_dump(url: str, *options: str, settings: str = "") -> str:
    """With a fixed key for `\\restrict`, so that two dumps can be compared."""
    env = os.environ | {"PGOPTIONS": settings}
    dump = subprocess.check_output(["pg_dump", *options, url], env=env).decode()
    # pg_dump 17 and later write a setting that PostgreSQL 15 lacks.
    dump = dump.replace("SET transaction_timeout = 0;\n", "")
    return re.sub(r"(?m)^(\\(un)?restrict) \w+$", r"\1 key", dump)


def refusal(*command: str) -> str:
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode != 0, command
    return done.stderr


def daybook_import(url: str, dump: str, *options: str) -> str:
    command = [os.environ["DAYBOOK"], "import", "--url", url, *options, "-"]
    done = subprocess.run(command, input=dump, capture_output=True, text=True, check=False)
    return done.stdout if done.returncode == 0 else done.stderr


def ask(url: str, sql: str) -> list[TupleRow]:
    with psycopg.connect(url, autocommit=True) as db:
        return db.execute(sql.encode()).fetchall()


def position(url: str) -> int:
    return int(ask(url, "SELECT position FROM daybook.applied")[0][0])


def daybook(*arguments: str | Path) -> str:
    return subprocess.check_output([os.environ["DAYBOOK"], *arguments], text=True)


def new_database(postgres: str) -> str:
    """As in Daybook, its schema `public` is the administrator's."""
    name = f"db{next(NUMBERS)}"
    psql(postgres, f"CREATE DATABASE {name}")
    psql(f"{postgres} dbname={name}", "ALTER SCHEMA public OWNER TO admin")
    return f"{postgres} dbname={name}"


def restored(postgres: str, dump: str) -> str:
    """In a time zone that no definition was written in."""
    url = new_database(postgres)
    psql(url, "SET TimeZone = 'Pacific/Chatham';\n" + dump)
    return url


def connected(url: str) -> psycopg.Connection[TupleRow]:
    return psycopg.connect(url, autocommit=True, prepare_threshold=None)


def facts(url: str) -> set[str]:
    """The definitions in a database of PostgreSQL, and the rows of its tables and views."""
    with connected(url) as db:
        found = {
            f"{kind}: {row}" for kind, sql in FACTS.items() for row in db.execute(sql.encode())
        }
        for name, _ in db.execute(FACTS["grants"].encode()).fetchall():
            rows = db.execute(f"SELECT whole::text, count(*) FROM {name} whole GROUP BY 1".encode())
            found |= {f"a row of {name}: {row}" for row in rows}
        return found


def next_values(url: str) -> dict[str, int]:
    """Of each sequence, in either server."""
    with connected(url) as db:
        values = {}
        for name, _, step in db.execute(FACTS["sequences"].encode()).fetchall():
            [(last, is_called)] = db.execute(f"SELECT last_value, is_called FROM {name}".encode())
            values[name] = last + step * is_called
        return values


def assert_same_facts(copy: str, original: str) -> None:
    ours, theirs = facts(copy), facts(original)
    differences = [f"{fact} {'is extra' if fact in ours else 'is lost'}" for fact in ours ^ theirs]
    assert not differences, "\n".join(sorted(differences)[:20])
