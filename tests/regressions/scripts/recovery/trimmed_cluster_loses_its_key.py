"""A trimmed cluster never serves again, once every member is replaced and the projection emptied.

Expected (docs/archive.md): `archive set` gives the key back. With CONTROL=1 proj1 is not replaced.
"""

import os
import shutil

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
FILL = """INSERT INTO filler SELECT gen_random_uuid(), string_agg(gen_random_uuid()::text, '')
          FROM generate_series(1, 15000)"""


def empty(c: Cluster, name: str) -> None:
    c.kill(name)
    shutil.rmtree(c.dir / name)
    c.start(name)


def check() -> list[str]:
    with Cluster(logs=3) as c:
        one, two, safe = (c.scratch / name for name in ("one", "two", "safe"))
        config = ("--config", c.config)
        with c.connect() as admin:
            admin.execute("CREATE TABLE filler (id UUID PRIMARY KEY, text TEXT)")
            for _ in range(32):
                admin.execute(FILL)
        daybook("archive", "set", one, two, *config).check_returncode()
        shutil.copytree(c.dir / "keys", safe / "keys")
        shutil.copy(c.config, safe)
        daybook("archive", "trim", "--keep-mib", 0, "--keys", safe, *config).check_returncode()
        wait_for("floors", lambda: all(c.status()[it]["trim"]["floor_position"] for it in c.logs))
        for name in c.logs if CONTROL else ["proj1", *c.logs]:
            address = f"127.0.0.1:{c.ports[name]}"
            daybook("member", "replace", name, address, *config).check_returncode()
            empty(c, name)
            c.settle()
        empty(c, "proj1")
        done = daybook("archive", "set", one, two, *config)
        return [f"archive set says {done.stderr!r}"] if done.returncode else []


run(check)
