"""Two dumps that differ in a SET are taken for one file (P110, P205).

files.md: "The same file" has the same bytes, or the same values, and a SET "holds from its own line".
Steps: load one dump for each of two schemas, by its `SET search_path`. Also correct the time zone
of a dump that has stopped, and run it again.
Expected: both schemas are loaded. The corrected dump is refused, since a loaded row now means another instant.
Got: the second schema's rows are refused as "loaded, but since emptied". Its row security is "already
loaded", with exit 0, and stays off. The corrected dump exits with 0, and its first row is nine hours out.
CONTROL=1 writes the schemas and the offsets in the statements.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
DUMP = "--\n-- PostgreSQL database dump\n--\n{}\n--\n-- PostgreSQL database dump complete\n--\n"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:

        def load(text: str) -> tuple[int, str]:
            file = c.scratch / "dump.sql"
            file.write_text(DUMP.format(text))
            done = daybook("import", "--url", c.url, "--part-rows", 1, file)
            return done.returncode, (done.stdout + done.stderr)[:110].strip()

        for shop in ("north", "south"):
            db.execute(f"CREATE SCHEMA {shop}; CREATE TABLE {shop}.rx (id int)")
            path, table = f"SET search_path = {shop};\n", f"{shop}.rx" if CONTROL else "rx"
            code, said = load(f"{path}COPY {table} (id) FROM stdin;\n1\n\\.")
            if code:
                wrong.append(f"{shop}'s rows were never loaded, but: {said}")
            code, said = load(f"{path}ALTER TABLE {table} ENABLE ROW LEVEL SECURITY;")
            is_on = f"SELECT relrowsecurity FROM pg_class WHERE oid = '{shop}.rx'::regclass"
            if code == 0 and db.execute(is_on).fetchone() != (True,):
                wrong.append(f"{shop}.rx has no row security, after exit 0: {said}")

        db.execute("CREATE TABLE doses (id int, at timestamptz)")
        for zone, offset, second in (("UTC", "+00", "x"), ("Asia/Tokyo", "+09", "2")):
            at = "2024-01-01 10:00" + (offset if CONTROL else "")
            copy = f"COPY public.doses (id, at) FROM stdin;\n1\t{at}\n{second}\t{at}\n\\."
            code, _ = load(f"SET timezone = '{zone}';\n{copy}")
        times = db.execute("SELECT DISTINCT at::text FROM doses").fetchall()
        if code == 0 and len(times) > 1:
            wrong.append(f"exit 0, and the dump's one instant was saved as {times}")
    return wrong


run(check)
