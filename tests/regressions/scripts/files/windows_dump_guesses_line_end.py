"""A dump with Windows line ends has a default in dollar quotes, with a CR LF of its own.
Expected: a refusal, as for any quoted value that runs over two lines, and no default without its CR.

CONTROL=1 uses single quotes.
"""

import os

from rig import Cluster, daybook, run

QUOTE = "'" if os.environ.get("CONTROL") == "1" else "$$"
DUMP = f"""--
-- PostgreSQL database dump
CREATE TABLE public.t (
    note text DEFAULT {QUOTE}a
b{QUOTE}
);
-- PostgreSQL database dump complete
"""


def check() -> list[str]:
    with Cluster() as c:
        file = c.scratch / "dump.sql"
        file.write_text(DUMP, newline="\r\n")
        done = daybook("import", "--url", c.url, file)
    if "Windows line ends" in done.stderr:
        return []
    return [f"expected a refusal for the line end, got {done.stdout + done.stderr!r}"]


run(check)
