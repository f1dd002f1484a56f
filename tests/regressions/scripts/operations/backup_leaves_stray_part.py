"""`backup` exits with 0 and no warning beside parts that are cut short, and `verify` then fails for good.

backup.md: "A file is missing, cut short or has decayed: It mends the file, and warns" (P134).
Steps: four runs. Put the first run's `head` back, as runs that are killed before they raise it leave it.
Cut the last two parts short. Run `backup` twice, and `verify`.
Expected: `verify` passes. Got: it fails on a part that no run mends. `restore` works.
CONTROL=1 leaves `head` as it is.
"""

import os

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (v int)")
        place, heads = c.scratch / "backup", []

        def back_up() -> str:
            db.execute("INSERT INTO t VALUES (1)")
            done = daybook("backup", "--config", c.config, "--to", place)
            done.check_returncode()
            heads.append((place / "head").read_bytes())
            return done.stderr

        for _ in range(4):
            back_up()
        if os.environ.get("CONTROL") != "1":
            (place / "head").write_bytes(heads[0])
        for part in sorted(place.glob("part-*"))[-2:]:
            os.truncate(part, part.stat().st_size // 2)
        warned = back_up() + back_up()
        checked = daybook("verify", "--data", place, "--keys", c.dir)
        return [f"backup warned {warned!r}; {checked.stderr}"] if checked.returncode else []


run(check)
