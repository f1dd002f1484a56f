"""A session of a role that has been dropped, or has lost LOGIN, still writes entries, locks tables and gets rows.

Steps: a role opens a session. The administrator then locks it out, or drops it and gives its name to someone else.
Expected: the old session can do nothing more, and "no role can set" the name in an entry.
Got:
- After DROP ROLE and a new CREATE ROLE, a refused write under a request id commits an entry whose actor is
  that name, with the old session's own person and reason.
- After NOLOGIN, a receipt in an argument of EXECUTE runs any query, and an error shows rows written since.
- After NOLOGIN, LOCK TABLE succeeds, and other roles' writes to the table fail with YD003.
- After DROP ROLE, a cursor WITH HOLD goes on reading the table, far past what it had read ahead.
- A console login that was refused after NOLOGIN works again once LOGIN is given back. The manual says that it ends.
"""

import contextlib
import functools
import http.client
import json
import ssl

import psycopg
from rig import MODES, Cluster, run, set_mode


def open_role(c: Cluster, name: str) -> psycopg.Connection:
    c.connect().execute(f"CREATE ROLE {name} LOGIN PASSWORD 'pw'; GRANT ALL ON rx TO {name}")
    return c.connect(user=name, password="pw")


def entry_under_reused_name(c: Cluster) -> str | None:
    admin, old = c.connect(), open_role(c, "jsmith")
    admin.execute("DROP ROLE jsmith")
    admin.execute("CREATE ROLE jsmith LOGIN PASSWORD 'someone else'")
    since = admin.info.parameter_status("daybook.position")
    with contextlib.suppress(psycopg.Error):
        old.execute("SET daybook.request_id = 'r1'; SET daybook.reason = 'any words'")
        old.execute("DELETE FROM rx")
    entries = admin.execute(
        f"SELECT position FROM daybook.log WHERE position > {since} AND actor = 'jsmith'"
    )
    return (
        f"a dropped role wrote entry {row[0]} under the new role's name"
        if (row := entries.fetchone())
        else None
    )


def read_after_nologin(c: Cluster, mode: str) -> str | None:
    admin, name = c.connect(), f"temp_{mode}"
    admin.execute(
        f"CREATE ROLE {name} LOGIN PASSWORD 'pw'; GRANT ALL ON rx TO {name}; DELETE FROM rx WHERE id = 0"
    )
    set_mode(admin, mode, name)
    old = c.connect(user=name, password="pw")
    old.execute("PREPARE p(int) AS SELECT $1")
    # A session that has only read moves off the thread that talks to the log, where this would hang.
    for _ in range(100):
        old.execute("SELECT 1")
    admin.execute(f"ALTER ROLE {name} NOLOGIN")
    admin.execute("INSERT INTO rx VALUES (0, 'written after the lockout')")
    try:
        old.execute("EXECUTE p(daybook.receipt('SELECT * FROM rx WHERE id = 0', '{}', NULL)::int)")
    except psycopg.Error as error:
        if "written after the lockout" in str(error):
            return f"{mode}: a role without LOGIN read a row that was written after it lost LOGIN"
    return None


def lock_after_nologin(c: Cluster) -> str | None:
    admin, old = c.connect(), open_role(c, "keeper")
    admin.execute("CREATE TABLE stock (id int); ALTER TABLE stock OWNER TO keeper")
    admin.execute("ALTER ROLE keeper NOLOGIN; SET daybook.wait_limit = '2s'")
    with contextlib.suppress(psycopg.Error):
        old.execute("BEGIN; LOCK TABLE stock")
    try:
        admin.execute("INSERT INTO stock VALUES (1)")
    except psycopg.Error as error:
        return f"a role without LOGIN locked a table, and another's write got {error.sqlstate}"
    finally:
        old.close()
    return None


def cursor_after_drop(c: Cluster) -> str | None:
    old = open_role(c, "leaver")
    old.execute("DECLARE kept CURSOR WITH HOLD FOR SELECT * FROM rx")
    c.connect().execute("DROP ROLE leaver")
    with contextlib.suppress(psycopg.Error):
        return f"a dropped role fetched {len(old.execute('FETCH ALL FROM kept').fetchall())} rows"
    return None


def post(c: Cluster, path: str, body: object, token: str = "") -> tuple[int, str]:
    trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
    web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=20)
    headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
    web.request("POST", path, json.dumps(body), headers)
    response = web.getresponse()
    return response.status, response.read().decode()


def console_after_nologin(c: Cluster) -> str | None:
    admin, question = c.connect(), {"sql": "SELECT * FROM rx WHERE id = 1"}
    open_role(c, "auditor").close()
    token = json.loads(post(c, "/api/login", {"role": "auditor", "password": "pw"})[1])["token"]
    admin.execute("ALTER ROLE auditor NOLOGIN")
    assert post(c, "/api/query", question, token)[0] == 401
    admin.execute("ALTER ROLE auditor LOGIN")
    return (
        "a console login that had ended works again"
        if post(c, "/api/query", question, token)[0] == 200
        else None
    )


def check() -> list[str]:
    with Cluster() as c:
        c.connect().execute("""
            CREATE TABLE rx (id int PRIMARY KEY, patient text);
            INSERT INTO rx SELECT n, repeat('x', 200) FROM generate_series(1, 150000) n""")
        reads = (functools.partial(read_after_nologin, mode=mode) for mode in MODES)
        cases = (
            entry_under_reused_name,
            *reads,
            lock_after_nologin,
            cursor_after_drop,
            console_after_nologin,
        )
        return [wrong for case in cases if (wrong := case(c))]


run(check)
