"""Four small cases in which a command says what is not so. CASE picks some, and CONTROL=1 leaves each trigger out.

count:  a dump of `--rows-per-insert` has its statements counted as rows
dry:    `--dry-run` says "checked the dump's statements", and rehearses none, once the dump's first part is loaded
up:     a restore that fails early in the folder of an interrupted `up` lets the next `up` make an empty cluster
advice: with most log disks lost, `status` advises `restore`, and not the `backup` that the manual wants "at once"
"""

import os
import shutil
import subprocess
import time

from rig import DAYBOOK, Cluster, daybook, free_base_port, run

CONTROL = os.environ.get("CONTROL") == "1"


def load(c: Cluster, body: str, *options: str):
    file = c.scratch / "dump.sql"
    file.write_text(
        f"--\n-- PostgreSQL database dump\n--\n\n{body}\n--\n-- PostgreSQL database dump complete\n--\n"
    )
    return daybook("import", "--url", c.url, *options, file)


def count(c: Cluster) -> list[str]:
    rows = ";\nINSERT INTO public.a VALUES " if CONTROL else ",\n\t"
    done = load(
        c,
        f"CREATE TABLE public.a (\n    n integer\n);\nINSERT INTO public.a VALUES (1){rows}(2){rows}(3);\n",
    )
    return [f"of 3 rows: {done.stdout.strip()}"] * ("1 rows" in done.stdout)


def dry(c: Cluster) -> list[str]:
    body = "CREATE TABLE public.b (\n    n integer\n);\nINSERT INTO public.b VALUES (1);\n"
    if not CONTROL:
        load(c, body).check_returncode()
    done = load(c, body + "CREATE TRIGGER nonsense;\n", "--dry-run")
    return [f"with a statement that cannot run: {done.stdout.strip()}"] * (
        "checked the dump's statements" in done.stdout
    )


def up(c: Cluster) -> list[str]:
    folder = c.scratch / "new"
    command = [
        DAYBOOK,
        "up",
        "--dir",
        folder,
        "--logs",
        "1",
        "--projections",
        "1",
        "--base-port",
        str(free_base_port()),
    ]
    env = {**os.environ, "DAYBOOK_MARKER_DIR": str(c.markers)}
    while not CONTROL and not (folder / "unfinished").exists():
        shutil.rmtree(folder, ignore_errors=True)
        with subprocess.Popen(command, env=env) as first:
            while first.poll() is None and not any(
                (folder / it).exists() for it in ("unfinished", "cluster.toml")
            ):
                pass
            first.kill()
    assert daybook(
        "restore", "--from", c.scratch / "mistyped", "--keys", c.dir, "--dir", folder
    ).returncode
    with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as second:
        line = second.stdout.readline()
        second.terminate()
    return [f"after a failed restore, up says: {line.strip()}"] * line.startswith("ready")


def advice(c: Cluster) -> list[str]:
    lost = ["log1"] if CONTROL else ["log1", "log2"]
    c.stop(*lost)
    for name in lost:
        shutil.rmtree(c.dir / name)
    c.start(*lost)
    time.sleep(4)
    said = daybook("status", "--config", c.config).stdout
    return ["status advises restore, and no backup first"] * (
        "daybook restore" in said and "backup" not in said
    )


def check() -> list[str]:
    with Cluster(logs=3) as c:
        return [
            line
            for case in os.environ.get("CASE", "count dry up advice").split()
            for line in globals()[case](c)
        ]


run(check)
