"""P170: PostgreSQL restores a dump. formulas.md: what is not immutable there is refused, so that it does.

Each case is a definition that Daybook accepts, and its schema is dumped and restored.
Expected: Daybook refuses the definition, or PostgreSQL restores it.
Got: the restore stops. The likeliest is any comparison of a column whose domain is over an enum.
CONTROL=1 has each in a form that PostgreSQL takes.
"""

import os
import subprocess

import psycopg
from rig import Cluster, run
from servers import postgres

IS_CONTROL = os.environ.get("CONTROL") == "1"
SETUP = """CREATE TYPE state AS ENUM ('open', 'done'); CREATE DOMAIN known AS state NOT NULL;
           CREATE TABLE rx (id int, s known, past state[], day date, drug text)"""
#: A statement, with what triggers and what does not.
CASES = {
    "domain_index": ("CREATE UNIQUE INDEX ON rx (id) WHERE {} = 'open'", "s", "s::state"),
    "domain_view": ("CREATE VIEW v AS SELECT id FROM rx WHERE {} = 'open'", "s", "s::state"),
    "domain_policy": ("CREATE POLICY p ON rx AS RESTRICTIVE USING ({} = 'open')", "s", "s::state"),
    "enum_array": (
        "ALTER TABLE rx ADD g text[] GENERATED ALWAYS AS ({}::text[]) STORED",
        "past",
        "ARRAY[drug]",
    ),
    "union_chain": (
        "CREATE VIEW v AS SELECT {} AS day UNION ALL SELECT NULL UNION ALL SELECT day FROM rx",
        "NULL",
        "NULL::date",
    ),
    "union_order": (
        "CREATE VIEW v AS SELECT drug FROM rx UNION SELECT 'x' ORDER BY {}",
        "lower(drug)",
        "drug",
    ),
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, postgres() as url, c.connect() as db:
        for case, (sql, *forms) in CASES.items():
            db.execute(f"CREATE SCHEMA {case}; SET search_path = {case}")
            try:
                db.execute(f"{SETUP}; {sql.format(forms[IS_CONTROL])}")
            except (psycopg.ProgrammingError, psycopg.NotSupportedError):
                if IS_CONTROL:
                    raise
                continue
            dump = subprocess.check_output(["pg_dump", "-Fc", "-n", case, c.url])
            restore = ["pg_restore", "--exit-on-error", "-d", url]
            done = subprocess.run(restore, input=dump, capture_output=True, check=False)
            if done.returncode:
                wrong.append(f"{case}: {done.stderr.decode().splitlines()[0]}")
    return wrong


run(check)
