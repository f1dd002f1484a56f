"""`import --create` still drops a header with blank names, and takes a row of data for it (P136).

files.md: "For a new table, a header with blank names" is refused.
Steps: import three rows under a header whose last names are blank, or that an empty line follows.
Expected: three rows, or a refusal.
Got: exit 0, columns named "ana" and "negative", and two rows.
CONTROL=1 gives every column a name.
"""

import os

from rig import Cluster, daybook, run

A, B = ("a", "b") if os.environ.get("CONTROL") == "1" else ("", "")
FILES = {
    "margin": f"patient,result,{A},{B}\nAna,negative,call back,urgent\nBob,6,,\nCy,7,,\n",
    "unnamed": f"patient,{A}\nAna,negative\nBob,6\nCy,7\n",
    "gap": f"{A},result\n\nAna,negative\nBob,6\nCy,7\n",
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for table, text in FILES.items():
            file = c.scratch / f"{table}.csv"
            file.write_text(text)
            if daybook("import", "--url", c.url, "--table", table, "--create", file).returncode:
                continue
            cursor = db.execute(f"SELECT * FROM {table}")
            names, rows = [it.name for it in cursor.description], cursor.fetchall()
            if len(rows) != 3:
                wrong.append(f"{table}: expected 3 rows, got {rows} under the names {names}")
    return wrong


run(check)
