"""The commands hang for as long as the URL's first projection is frozen, though the others serve.

Steps: of four projections, stop the first with SIGSTOP, so that its kernel still accepts connections. Run `sql`, `export`,
`import` and `receipt` with the administrator's URL, which lists all four, and `connect_timeout=2`.
Expected: each goes on to the next host after 2 s, as libpq does with the same URL, or at least fails.
Got: none ends. tokio-postgres applies `connect_timeout` to the TCP connect alone, and not to TLS or the login.
"""

import subprocess
import time

import psycopg
from rig import DAYBOOK, Cluster, run

PATIENCE = 25


def check() -> list[str]:
    with Cluster(projections=4) as c:
        c.connect("proj2").execute("CREATE TABLE t (a int)")
        (file := c.scratch / "t.csv").write_text("a\n1\n")
        c.pause("proj1")
        url = c.url + "&connect_timeout=2"
        psycopg.connect(url).close()
        commands = [
            ["sql", "SELECT 1"],
            ["export", "SELECT 1"],
            ["import", "--table", "t", file],
            ["receipt", "SELECT 1"],
        ]
        running = {
            name: subprocess.Popen([DAYBOOK, name, "--url", url, *rest], stdout=subprocess.DEVNULL)
            for name, *rest in commands
        }
        deadline, wrong = time.monotonic() + PATIENCE, []
        for name, process in running.items():
            try:
                process.wait(max(0, deadline - time.monotonic()))
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
                wrong.append(
                    f"{name}: expected the next host after 2 s, got nothing in {PATIENCE} s"
                )
        return wrong


run(check)
