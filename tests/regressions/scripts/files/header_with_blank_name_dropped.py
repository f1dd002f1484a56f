"""`import --create` drops a header whose first name is blank, and takes a row of data for it (P136).

pandas and R write such a header, for the rows' names.
Steps: import `,result` and three rows, of which the first has only words and the others numbers.
Expected: three rows, or a refusal that asks for a name, as there is for `,name,qty`.
Got: exit 0, columns named "ana" and "negative", and two rows.
CONTROL=1 names the first column. The file is then refused for its odd first value.
"""

import os

from rig import Cluster, daybook, run

FIRST = "patient" if os.environ.get("CONTROL") == "1" else ""
FILES = {
    "pandas": f"{FIRST},result\nAna,negative\nBob,6\nCy,7\n",
    "r": f'"{FIRST}","x"\n"Ana","negative"\n"Bob","6"\n"Cy","7"\n',
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for table, text in FILES.items():
            file = c.scratch / f"{table}.csv"
            file.write_text(text)
            done = daybook("import", "--url", c.url, "--table", table, "--create", file)
            if done.returncode:
                continue
            cursor = db.execute(f"SELECT * FROM {table}")
            names, rows = [it.name for it in cursor.description], cursor.fetchall()
            if len(rows) != 3:
                wrong.append(f"{table}: expected 3 rows, got {rows} under the names {names}")
    return wrong


run(check)
