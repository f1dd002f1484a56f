"""After the upgrade, true repeats of requests that 0.5.0 stored get 40003 for the loss of something else, or of nothing (P14, P141).

Steps: 0.5.0 stores a request, and is upgraded.
(1) The request read AS OF a position, and before the request Ana had lost an unrelated table.
(2) The same, but she never lost anything: 40 tables were made between that position and the request.
(3) It read under a policy or (4) by column grants, and later she loses an unrelated table or group.
Expected: the first rows. Got: 40003.
"""

import psycopg
from rig import Cluster, run
from stored import Stored

BASE = """CREATE ROLE ana LOGIN PASSWORD 'pw'; CREATE TABLE visit (n int); GRANT ALL ON visit TO ana;
    CREATE TABLE rx (id int PRIMARY KEY, ward text, drug text); INSERT INTO rx VALUES (1, 'north', 'secret')"""


def request(c: Cluster, *statements: str) -> object:
    with c.connect(user="ana", password="pw") as ana:
        try:
            with ana.transaction():
                ana.execute("SET LOCAL daybook.request_id = 'r'")
                results = [ana.execute(it) for it in (*statements, "INSERT INTO visit VALUES (1)")]
                return [it.fetchall() for it in results if it.description]
        except psycopg.Error as error:
            return f"{error.sqlstate} {error.diag.message_primary}"


GRANT = "CREATE TABLE other (n int); GRANT ALL ON rx, other TO ana;"
LOSS = "REVOKE SELECT ON other FROM ana"
PAST = ["SELECT drug FROM rx AS OF POSITION {past}"]
POLICY = "ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON rx USING (ward = 'north')"
CASES = [
    ("an earlier loss", GRANT + LOSS, PAST, ""),
    ("no loss", GRANT + ";".join(f"CREATE TABLE m{n} (n int)" for n in range(40)), PAST, ""),
    ("a policy", GRANT + POLICY, ["INSERT INTO rx VALUES (2, 'north', 'x') RETURNING id"], LOSS),
    (
        "columns",
        "CREATE ROLE club; GRANT club TO ana; GRANT SELECT (id) ON rx TO ana",
        ["SELECT id FROM rx"],
        "REVOKE club FROM ana",
    ),
]


def attempt(name: str, schema: str, reads: list[str], change: str) -> list[str]:
    def make(c: Cluster) -> tuple[list[str], object]:
        db = c.connect()
        db.execute(BASE)
        past = db.info.parameter_status("daybook.position")
        statements = [it.format(past=past) for it in reads]
        for it in schema.split(";"):
            db.execute(it)
        first = request(c, *statements)
        assert isinstance(first, list), first
        return statements, first

    with Stored("0.5.0", make, case=name.replace(" ", "_")) as c:
        statements, first = c.made
        if change:
            c.connect().execute(change)
        again = request(c, *statements)
        return [] if again == first else [f"{name}: expected {first}, got {again}"]


run(lambda: [line for case in CASES for line in attempt(*case)])
