"""`import` panics when a dump is run again with one more index.

Steps: a dump's load stops at a value that Daybook lacks. The operator corrects it in PostgreSQL and dumps again. An index
has been created there meanwhile.
Expected: it goes on, or refuses in words.
Got: "range end index 2 out of range for slice of length 1", exit 101, at every run.

CONTROL=1 leaves the index out.
"""

import os

from rig import Cluster, daybook, run

INDEX = (
    ""
    if os.environ.get("CONTROL") == "1"
    else "CREATE INDEX rx_dose ON public.rx USING btree (dose);"
)
DUMP = """--
-- PostgreSQL database dump
--

CREATE TABLE public.rx (
    id integer,
    dose numeric
);

COPY public.rx (id, dose) FROM stdin;
1\t{dose}
\\.

{index}

--
-- PostgreSQL database dump complete
--
"""


def check() -> list[str]:
    with Cluster() as c:
        file = c.scratch / "dump.sql"
        file.write_text(DUMP.format(dose="NaN", index=""))
        if daybook("import", "--config", c.config, file).returncode != 1:
            raise RuntimeError("the first load was meant to stop")
        file.write_text(DUMP.format(dose="5", index=INDEX))
        done = daybook("import", "--config", c.config, file)
        if done.returncode in (0, 1):
            return []
        return [f"exit {done.returncode}: {' '.join(done.stderr.split())[:170]}"]


run(check)
