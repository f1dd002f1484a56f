"""A cast of CHAR(n) to BYTEA that 0.5.0 stored still drops the padding, and a new one keeps it (W219).

Steps: store a unique index and a view over that cast with it, and upgrade.
Expected: the index still refuses a duplicate, and the view keeps its rows. A statement and a new view have the padding.
"""

from rig import Cluster, run
from stored import Stored


def make(c: Cluster) -> None:
    c.connect().execute("""CREATE TABLE rx (code char(3)); INSERT INTO rx VALUES ('12');
        CREATE UNIQUE INDEX ON rx ((code::bytea)); CREATE VIEW earlier AS SELECT code::bytea FROM rx""")


def check() -> list[str]:
    with Stored("0.5.0", make) as c:
        c.connect().execute("CREATE VIEW later AS SELECT code::bytea FROM rx")
        expected: dict[str, list[tuple[object]]] = {
            "INSERT INTO rx VALUES ('12') ON CONFLICT DO NOTHING RETURNING code": [],
            "SELECT * FROM earlier": [(b"12",)],
        }
        expected["SELECT * FROM later"] = [(b"12 ",)]
        expected["SELECT code::json::text FROM rx WHERE code::bytea = '12 '"] = [("12 ",)]
        db = c.connect()
        return [
            f"{sql} gives {found}, and not {rows}"
            for sql, rows in expected.items()
            if (found := db.execute(sql).fetchall()) != rows
        ]


run(check)
