"""With a horizon, a correlated join of history() reads the other table for each outer row. CONTROL=1 sets no horizon."""

import os
import re

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, fill int); INSERT INTO rx SELECT g, g FROM generate_series(1, 30) g"
        )
        horizon = int(db.info.parameter_status("daybook.position"))
        db.execute("CREATE TABLE fill (id int PRIMARY KEY, at bigint)")
        db.execute(f"INSERT INTO fill SELECT g, {horizon + 1} FROM generate_series(1, 2000) g")
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({horizon})")
        # One thread gives all the rows of a series, and the LIMIT keeps filters out of the scan's count.
        plan = db.execute("""EXPLAIN ANALYZE SELECT n FROM generate_series(1, 30) g, LATERAL (
            SELECT count(*) n FROM history('rx') h JOIN (SELECT * FROM fill LIMIT 2000) f
            ON f.id = h.fill AND h._position <= f.at WHERE h.id = g) x""").fetchall()
        text = "\n".join(line for (line,) in plan)
        probed = re.findall(r"Check Horizon.*?on fill .*?actual rows=(\d+)", text, re.DOTALL)
        return [f"the probe read {probed} rows: {text}"] * (probed != ([] if CONTROL else ["2000"]))


run(check)
