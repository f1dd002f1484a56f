"""`audit follow` saves a cursor only for lines that are safe, and stops where it cannot be complete.

Steps: stop it cleanly, leave it idle, give it outputs that fail, a second follower and bad cursors,
take the log away, move the horizon past it, and restore the cluster.
Expected: no event is lost or joined to half a line, and each refusal names its cause.
"""

import subprocess
import time
from collections.abc import Iterator
from subprocess import CompletedProcess

import following
import psycopg
from drill import restore_over
from following import cursor_file, events_in, ids, in_log, once, present, saved_position
from rig import Cluster, run, wait_for

IDLE_S = 12


def refused(result: CompletedProcess[str], words: str) -> Iterator[str]:
    if result.returncode != 1 or words not in result.stderr or result.stdout:
        yield f"expected a refusal with {words!r}, got {result.returncode}: {result.stderr}"


def wait_for_cursor(c: Cluster, position: int) -> None:
    wait_for("the cursor", lambda: saved_position(c) >= position)


def clean_stops_repeat_nothing_and_idle_polls_do_not_multiply(c: Cluster) -> Iterator[str]:
    out = c.scratch / "audit.jsonl"
    for pause in 0, IDLE_S:
        goal, started = present(c), time.monotonic()
        with out.open("ab") as file:
            follower = following.start(c, file)
        wait_for_cursor(c, goal)
        yield from refused(once(c), "another follower")
        time.sleep(pause)
        follower.terminate()
        if follower.wait(30) != 0:
            yield f"SIGTERM gave the status {follower.returncode}"
        seconds = time.monotonic() - started
    if events_in(out.read_text()) != in_log(c, saved_position(c)):
        yield "the lines of two runs are not exactly the log's events"
    own = [it for it in in_log(c, present(c)) if it["position"] > goal and it["role"] == "siem"]
    # A login, and a poll each second.
    if not 2 < len(own) <= seconds + 2:
        yield f"an idle follower made {len(own)} events in {seconds:.0f} s"


def a_failed_output_moves_no_cursor(c: Cluster) -> Iterator[str]:
    before = saved_position(c)
    with c.connect() as db:
        db.execute("CREATE ROLE wanted")
    [first, *_] = [it for it in in_log(c, present(c)) if it["position"] > before]
    with open("/dev/full", "wb") as full:
        if following.start(c, full, "--once").wait(60) != 1:
            yield "a full disk was no failure"
    follower = following.start(c, subprocess.PIPE)
    assert follower.stdout
    time.sleep(3)
    follower.stdout.close()
    with c.connect() as db:
        db.execute("CREATE ROLE later")
    if follower.wait(60) != 1:
        yield "a pipe with no reader was no failure"
    if saved_position(c) >= first["position"]:
        yield f"the cursor went from {before} to {saved_position(c)}, though nothing was read"
    out = c.scratch / "cut.jsonl"
    out.write_text('{"position":')
    with out.open("ab") as file:
        following.start(c, file, "--once").wait(60)
    if events_in(out.read_text().partition("\n")[2])[0] != first:
        yield "the first event was lost, or joined to half a line"


def a_bad_cursor_is_refused_and_kept(c: Cluster) -> Iterator[str]:
    good = cursor_file(c).read_text()
    for text, words in [
        ("17\n", "not a cursor's file"),
        (good.replace('"hash":"', '"hash":"0'), "64 hex digits"),
        (f'{{"position":1,"hash":"{"0" * 64}"}}', "restored"),
        (good.replace('"position":', '"position":999'), "restored"),
    ]:
        cursor_file(c).write_text(text)
        yield from refused(once(c), words)
        if cursor_file(c).read_text() != text:
            yield f"the cursor {text!r} was replaced"
    cursor_file(c).write_text("\ufeff" + good.replace("\n", "\r\n"))
    if (result := once(c)).returncode:
        yield f"a cursor that an editor saved was refused: {result.stderr}"


def a_query_ends_when_the_log_is_silent(c: Cluster) -> Iterator[str]:
    with c.officer("batched") as db:
        last = present(c)
        query = f"SELECT count(*) FROM daybook.events(0) AS OF POSITION {last}".encode()
        db.execute(query)
        c.pause("log1")
        for wait_limit, timeout, code in ("300ms", "0", "YD003"), ("1min", "300ms", "57014"):
            db.execute(f"SET daybook.wait_limit = '{wait_limit}'".encode())
            db.execute(f"SET statement_timeout = '{timeout}'".encode())
            try:
                db.execute(query)
                yield "the events were given without the log"
            except psycopg.Error as error:
                if error.sqlstate != code:
                    yield f"expected {code} from a silent log, got {error.sqlstate}"
        c.resume("log1")
    c.settle()


def the_horizon_and_a_revocation_stop_it(c: Cluster) -> Iterator[str]:
    with c.connect() as db:
        db.execute("CREATE ROLE missed")
        db.execute("CALL daybook.advance_horizon(%s)", [horizon := present(c)])
        yield from refused(once(c), "retention horizon")
        cursor_file(c).unlink()
        events = events_in(once(c).stdout)
        if ids(events)[0][0] <= horizon or "advance horizon" not in [it["kind"] for it in events]:
            yield f"a new cursor did not start at the horizon: {events}"
        db.execute("REVOKE SELECT ON daybook.events FROM siem")
        yield from refused(once(c), "42501")
        db.execute("GRANT SELECT ON daybook.events TO siem")


def a_restore_stops_it(c: Cluster) -> Iterator[str]:
    """The follower runs throughout, and has seen a write that the backup lacks."""
    out = c.scratch / "restored.jsonl"
    follow = following.command(c)
    follow[follow.index("--url") : follow.index("--cursor")] = ["--config", str(c.config)]
    with out.open("wb") as file:
        follower = subprocess.Popen(follow, stdout=file, stderr=subprocess.PIPE, text=True)
    restore_over(c, lambda: wait_for_cursor(c, present(c)))
    _, said = follower.communicate(timeout=60)
    if follower.returncode != 1 or "restored" not in said:
        yield f"after a restore it gave {follower.returncode}: {said}"
    with c.connect() as db:
        for _ in range(50):
            db.execute("INSERT INTO t VALUES ('theirs')")
        restores = "SELECT position FROM daybook.events(daybook.horizon()) WHERE kind = 'restore'"
        [(restore,)] = db.execute(restores)
    assert restore <= saved_position(c) < present(c)
    yield from refused(once(c), "restored")
    cursor_file(c).unlink()
    kinds = [it["kind"] for it in events_in(once(c, "--after", restore - 1).stdout)]
    if kinds[0] != "restore" or "gap" not in kinds:
        yield f"a new cursor at the restored position gave {kinds}"


def check() -> list[str]:
    with Cluster() as c:
        with c.connect() as db:
            db.execute(following.ROLE)
        return [
            wrong
            for part in [
                clean_stops_repeat_nothing_and_idle_polls_do_not_multiply,
                a_failed_output_moves_no_cursor,
                a_bad_cursor_is_refused_and_kept,
                a_query_ends_when_the_log_is_silent,
                the_horizon_and_a_revocation_stop_it,
                a_restore_stops_it,
            ]
            for wrong in part(c)
        ]


run(check)
