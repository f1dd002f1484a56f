"""For the scripts that give `daybook import` more than one file for a table."""

import subprocess

from rig import Cluster, daybook


def dump(body: str) -> str:
    return f"--\n-- PostgreSQL database dump\n{body}-- PostgreSQL database dump complete\n"


def copy(target: str, rows: list[str]) -> str:
    return f"COPY public.{target} FROM stdin;\n" + "".join(f"{it}\n" for it in rows) + "\\.\n"


def load(c: Cluster, text: str, *flags: object, url: str = "") -> subprocess.CompletedProcess[str]:
    file = c.scratch / "rows"
    file.write_text(text)
    return daybook("import", "--url", url or c.url, *flags, file)


def appends_once(
    c: Cluster, name: str, added: dict[str, int], text: str, *flags: object, url: str = ""
) -> list[str]:
    """What is wrong, unless the file is refused and writes nothing without `--append`, and adds
    that many rows to each table with it, however often it is run."""

    def counts() -> dict[str, int]:
        with c.connect() as db:
            return {t: db.execute(f"SELECT count(*) FROM {t}").fetchall()[0][0] for t in added}

    before = counts()
    done = load(c, text, *flags, url=url)
    if done.returncode != 1 or "--append" not in done.stderr or counts() != before:
        return [f"{name}: with no --append, exit {done.returncode}, and {counts()} from {before}"]
    wanted = {table: before[table] + rows for table, rows in added.items()}
    for _ in range(2):
        done = load(c, text, *flags, "--append", name, url=url)
        if done.returncode or counts() != wanted:
            return [f"{name}: with --append, {counts()} for {wanted}. {done.stderr.strip()}"]
    return []
