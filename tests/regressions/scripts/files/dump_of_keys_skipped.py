"""`import` exits with 0 for a dump of keys, indexes or views, and makes none of them.

Steps: load the three sections of a dump (`pg_dump --section=pre-data`, `data` and `post-data`) as a trial. Drop the tables,
and load the three again, adding `--again` wherever the command asks for it.
Expected: the third is refused as the first two are, or loads. Got: "loaded 0 rows", exit 0, the very words of a real
load. The tables have no primary key and no foreign key, and take a duplicate and an orphan.

CONTROL=1 makes no trial.
"""

import os

import psycopg
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
SECTIONS = [
    "CREATE TABLE public.rx (\n    id integer NOT NULL\n);\n"
    "CREATE TABLE public.fills (\n    rx integer\n);\n",
    "COPY public.rx (id) FROM stdin;\n1\n\\.\n\nCOPY public.fills (rx) FROM stdin;\n1\n\\.\n",
    "ALTER TABLE ONLY public.rx\n    ADD CONSTRAINT rx_pkey PRIMARY KEY (id);\n"
    "ALTER TABLE ONLY public.fills\n"
    "    ADD CONSTRAINT fills_rx_fkey FOREIGN KEY (rx) REFERENCES public.rx(id);\n",
]


def load(c: Cluster) -> str:
    for section in SECTIONS:
        file = c.scratch / "dump.sql"
        file.write_text(
            f"--\n-- PostgreSQL database dump\n--\n\n{section}\n"
            "--\n-- PostgreSQL database dump complete\n--\n"
        )
        done = daybook("import", "--config", c.config, file)
        if "--again" in done.stdout + done.stderr:
            done = daybook("import", "--config", c.config, "--again", "real", file)
        done.check_returncode()
    return done.stdout.strip()


def check() -> list[str]:
    wrong: list[str] = []
    with Cluster() as c, c.connect() as db:
        if not CONTROL:
            load(c)
            db.execute("DROP TABLE fills, rx")
        said = load(c)
        for bad in ["INSERT INTO rx VALUES (1)", "INSERT INTO fills VALUES (99)"]:
            try:
                db.execute(bad)
                wrong.append(f"{bad} succeeds, after exit 0 and {said!r}")
            except psycopg.IntegrityError:
                pass
    return wrong


run(check)
