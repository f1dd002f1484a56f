"""Two folders as a cluster's archives, for the scripts about trimming."""

import shutil
import subprocess
from pathlib import Path

from rig import Cluster, daybook, wait_for

FILL = """INSERT INTO filler SELECT gen_random_uuid(), string_agg(gen_random_uuid()::text, '')
          FROM generate_series(1, 15000)"""


class Archives:
    """Fills the first two segments, archives to `one` and `two`, and copies the keys to `safe`."""

    def __init__(self, c: Cluster) -> None:
        self.c = c
        self.one, self.two, self.three = (c.scratch / name for name in ("one", "two", "three"))
        with c.connect() as admin:
            admin.execute("CREATE TABLE filler (id UUID PRIMARY KEY, text TEXT)")
        self.fill(8)
        self.run("set", self.one, self.two).check_returncode()
        self.safe = self.copy_keys(c.scratch / "safe")

    def fill(self, mib: int) -> None:
        with self.c.connect() as admin:
            for _ in range(mib * 4):
                admin.execute(FILL)

    def copy_keys(self, folder: Path) -> Path:
        shutil.copytree(self.c.dir / "keys", folder / "keys")
        shutil.copy(self.c.config, folder)
        return folder

    def run(self, *words: object) -> subprocess.CompletedProcess[str]:
        return daybook("archive", *words, "--config", self.c.config)

    def floors(self) -> list[int]:
        nodes = self.c.status()
        return [nodes[name]["trim"]["floor_position"] for name in self.c.logs]

    def trim(self) -> None:
        """Returns once every log replica has a floor."""
        self.run("trim", "--keep-mib", 0, "--keys", self.safe).check_returncode()
        wait_for("floors", lambda: all(self.floors()))
