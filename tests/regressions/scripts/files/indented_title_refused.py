"""`import --create` now refuses a sheet whose title is not in its first column, even above an empty line.

Promise: docs/files.md: a title of the form `,result` is refused "unless an empty line is below it, or several columns have only
numbers or dates". Here both hold.
Expected: it loads, as in 0.5.0. Got: "could be a title, or the header". CONTROL=1 puts the title in the first column.
"""

import os

from loading import load
from rig import Cluster, run

TABLE = "name,drug,qty,day\nAna,x,1,2024-01-01\nBob,y,2,2024-01-02\n"
TITLES = [",Stock report,,", "Stock report,,,Confidential"]


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        for n, title in enumerate(
            ["Stock report,,,"] if os.environ.get("CONTROL") == "1" else TITLES
        ):
            done = load(c, f"{title}\n\n{TABLE}", "--table", f"t{n}", "--create")
            wrong += [f"{title}: {done.stderr.strip()}"] * bool(done.returncode)
    return wrong


run(check)
