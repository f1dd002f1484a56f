"""A store that has lost its manifest is erased, uncompared, if a file `import` or `repair` is left beside it (P48).

Steps: write a row, and stop the projection. Its manifest is lost, and one of those files is there. Start it.
Expected: its tables are set aside, since nothing shows that the log has what they hold. Got: they are not.
CONTROL=1 leaves neither file.
"""

import os

from rig import Cluster, run


def case(name: str) -> list[str]:
    with Cluster() as c:
        store = c.dir / "proj1"
        with c.connect() as db:
            db.execute("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
        c.stop("proj1")
        tables = list(store.glob("*.run"))
        assert tables
        (store / "manifest").unlink()
        if os.environ.get("CONTROL") != "1":
            (store / name).touch()
        c.start("proj1")
        c.settle()
        is_kept = all(it.with_suffix(".run.aside").exists() for it in tables)
        return [f"beside `{name}`, the tables were not set aside"] * (not is_kept)


run(lambda: case("import") + case("repair"))
