"""Every claim that an archive reaches a position is followed by a restore to there. Needs root, and $WEED.

For each fault, in a folder and in a bucket: archive some rows, and strike while the cluster is idle. Ask `archive status`
at once. In half of the cases, write more, and ask again for some seconds. Then run `archive stop`.

Expected: each position that they give can be restored, and `stop` warns unless it gives the last write's.
CONTROL=1 leaves the faults out.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from hung import hang
from rig import Cluster, daybook, run, wait_for
from weed import Weed

CONTROL = os.environ.get("CONTROL") == "1"
FIRST = "part-00000000000000000001"
LOSSES = {"emptied": "", "no head": "head", "no first part": FIRST, "no small parts": "recent"}
FOLDER_FAULTS = ["none", *LOSSES, "older copy", "relinked", "nested", "full", "hung"]


def strike(c: Cluster, folder: Path, fault: str) -> None:
    match fault:
        case "emptied":
            folder.rename(c.scratch / "away")
            folder.mkdir()
        case "older copy":
            folder.rename(c.scratch / "away")
            (c.scratch / "older").rename(folder)
        case "relinked":
            shutil.copytree(folder.rename(c.scratch / "away"), c.scratch / "copy")
            folder.symlink_to(c.scratch / "copy")
        case "nested":
            folder.rename(c.scratch / "away")
            (c.scratch / "away/inner").mkdir()
            folder.symlink_to(c.scratch / "away/inner")
        case "full":
            with suppress(OSError):
                (folder / "filler").write_bytes(bytes(2 << 20))
        case _:
            (folder / LOSSES[fault]).rename(c.scratch / "away")


def scenario(c: Cluster, server: Weed | None, url: str, fault: str, writes_on: bool) -> list[str]:
    db, wrong, proved = c.connect(), [], {0}

    def write() -> int:
        db.execute("CREATE TABLE IF NOT EXISTS rx (id INT); INSERT INTO rx VALUES (1)")
        return int(db.info.parameter_status("daybook.position"))

    def archived() -> int:
        said = daybook("archive", "status", "--json", "--config", c.config)
        return int(json.loads(said.stdout)["archived_position"])

    def prove(command: str, position: int) -> None:
        if position not in proved:
            proved.add(position)
            done = daybook(
                "restore", "--from", url, "--keys", c.dir, "--position", position,
                "--dir", c.scratch / f"{command}{position}", "--logs", 1, "--projections", 1,
            )  # fmt: skip
            wrong.extend([f"{command} gave {position}: {done.stderr.strip()}"] * done.returncode)

    daybook("archive", "set", "--config", c.config, url).check_returncode()
    daybook("backup", "--config", c.config, "--to", c.scratch / "older").check_returncode()
    for _ in range(3):
        last = write()
        wait_for("the archive", lambda last=last: archived() >= last)
    if fault == "hung":
        hang(c, Path(url))
    elif fault != "none":
        c.pause("proj1")
        if server:
            server.shell(f"fs.rm -rf {Path('/buckets', url.removeprefix('s3://'), LOSSES[fault])}")
        else:
            strike(c, Path(url), fault)
        c.resume("proj1")

    if fault == "hung":
        # It has lost nothing, but no restore can show that.
        proved.update(range(write()))
    prove("status", archived())
    if writes_on:
        last = write()
        for _ in range(8):
            time.sleep(1)
            prove("status", archived())
    stopped = daybook("archive", "stop", "--config", c.config)
    stopped.check_returncode()
    claimed = max(map(int, re.findall(r"reaches position (\d+)", stopped.stdout)), default=0)
    proved.intersection_update({0})
    prove("stop", claimed)
    if claimed < last and (fault in ("none", "relinked") or "warning" not in stopped.stderr):
        wrong.append(f"stop said {stopped.stdout + stopped.stderr!r} after a write at {last}")
    return wrong


def check_one(server: Weed | None, fault: str, writes_on: bool) -> list[str]:
    with Cluster() as c:
        folder = c.scratch / "archive"
        url = f"s3://records/{c.scratch.name}" if server else str(folder)
        if fault == "full":
            folder.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", folder], check=True)
        try:
            return [f"{url}, {fault}: {it}" for it in scenario(c, server, url, fault, writes_on)]
        finally:
            if fault == "full":
                subprocess.run(["umount", "--lazy", folder], check=True)


def check() -> list[str]:
    with Weed() as server, ThreadPoolExecutor(10) as pool:
        places = [(None, it) for it in FOLDER_FAULTS[::-1]] + [
            (server, it) for it in ("none", *LOSSES)
        ]
        cases = [
            (*it, on) for it in places for on in (True, False) if it[1] == "none" or not CONTROL
        ]
        return [line for lines in pool.map(lambda it: check_one(*it), cases) for line in lines]


if "OWN_MOUNTS" not in os.environ:
    command = ["unshare", "--mount", sys.executable, *sys.argv]
    os.execvpe("unshare", command, {**os.environ, "OWN_MOUNTS": "1"})
run(check)
