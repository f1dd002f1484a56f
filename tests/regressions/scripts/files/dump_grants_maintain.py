"""From PostgreSQL 17 on, a dump names `MAINTAIN` wherever a role has all but some other privilege.

Expected: the dump loads, and each role has what the rest of its list gives.
A role or a column that is called `maintain` keeps its name.
"""

from loading import copy, dump, load
from rig import Cluster, run

BODY = f"""CREATE TABLE public.lots (id integer, maintain text);
{copy("lots (id)", ["1"])}
GRANT SELECT,MAINTAIN,UPDATE ON TABLE public.lots TO clerk;
GRANT MAINTAIN ON TABLE public.lots TO maintain;
GRANT INSERT(id, maintain) ON TABLE public.lots TO maintain;
REVOKE MAINTAIN ON TABLE public.lots FROM clerk;
ALTER DEFAULT PRIVILEGES FOR ROLE maintain GRANT SELECT,MAINTAIN ON TABLES TO clerk;
"""
RIGHTS = """SELECT has_table_privilege('clerk', 'lots', 'UPDATE'),
    has_table_privilege('clerk', 'lots', 'DELETE'),
    has_table_privilege('maintain', 'lots', 'SELECT'),
    has_column_privilege('clerk', 'lots', 'maintain', 'INSERT')"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE clerk; CREATE ROLE maintain; GRANT maintain TO clerk")
        if (done := load(c, dump(BODY))).returncode:
            return [done.stderr]
        rights = db.execute(RIGHTS).fetchall()
        return [f"the rights are {rights}"] * (rights != [(True, False, False, True)])


run(check)
