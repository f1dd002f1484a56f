"""A command outlasts the 30 s in which a frozen projection is noticed, if its projection only works in silence.

Steps: `sql` and `export` each run a query that sends nothing for 35 s. Expected: both print its row.
"""

import subprocess

from rig import DAYBOOK, Cluster, run

SILENT = "SELECT 'awake' AS state WHERE pg_sleep(35)::text = ''"


def check() -> list[str]:
    with Cluster() as c:
        running = {
            name: subprocess.Popen([DAYBOOK, name, "--url", c.url, SILENT], stdout=subprocess.PIPE)
            for name in ("sql", "export")
        }
        said = {name: process.communicate()[0] for name, process in running.items()}
        return [f"{name} printed {text!r}" for name, text in said.items() if b"awake" not in text]


run(check)
