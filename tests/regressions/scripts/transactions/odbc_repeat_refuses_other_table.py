"""psqlODBC with its defaults repeats one INSERT INTO public.sales under an id from a plain SET. It goes on to insert into public.notes.
Expected: 55000 until the id is reset. Then each insert commits, and the sale is saved once. CONTROL=1 resets it at once.
"""

import pyodbc
from rig import Cluster, run
from tries import CONTROL, differs, odbc, odbc_said


def note(db: pyodbc.Connection, k: int) -> str:
    db.execute("SELECT count(*) FROM notes").fetchall()
    try:
        db.execute("INSERT INTO public.notes VALUES (?)", k)
    except pyodbc.Error as error:
        return odbc_said(error)
    return "ok"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin, odbc(c, autocommit=True) as db:
        admin.execute("CREATE TABLE sales (k INT); CREATE TABLE notes (k INT)")
        for _ in range(2):
            db.execute("SET daybook.request_id = 'r'")
            db.execute("INSERT INTO public.sales VALUES (1)")
        wrong = [] if CONTROL else differs("before RESET", note(db, 9), "55000")
        db.execute("RESET daybook.request_id")
        wrong += differs("after it", [note(db, k) for k in range(3)], ["ok"] * 3)
        saved = admin.execute("SELECT sales.k, notes.k FROM sales, notes").fetchall()
        return wrong + differs("saved", saved, [(1, 0), (1, 1), (1, 2)])


run(check)
