"""`DECLARE` of an `AS OF` query must report the position that `SHOW daybook.position` gives."""

from rig import MODES, Cluster, run


def check() -> list[str]:
    wrong = []
    for mode in MODES:
        with Cluster() as c, c.officer(mode) as db:
            db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
            db.execute("INSERT INTO t VALUES (1)")
            past = db.info.parameter_status("daybook.position")
            db.execute("INSERT INTO t VALUES (2)")
            db.execute("BEGIN")
            db.execute(f"DECLARE c CURSOR FOR SELECT * FROM t AS OF POSITION {past}")
            reported = db.info.parameter_status("daybook.position")
            [(shown,)] = db.execute("SHOW daybook.position")
            if not reported == shown == past:
                wrong.append(f"{mode}: read at {past}, SHOW gives {shown}, reported {reported}")
    return wrong


run(check)
