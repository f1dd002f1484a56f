"""A request is saved once over all its ids while one projection still runs 0.4.0, which resumes tries.

Steps: each request handles a duplicate in a savepoint, and adds a row. Its first try stalls before its COMMIT, on
either release. Other tries go to both. Then the stalled one commits.
Expected: nothing under a closed id, no try resumed past a new reservation, and one row for each request.

DAYBOOK_FOURTH names the binary of 0.4.0.
"""

import os
from contextlib import closing, suppress
from typing import Any

import psycopg
import rig
from rig import Cluster, run

BUILDS = rig.DAYBOOK, os.environ["DAYBOOK_FOURTH"]
NEW, OLD = "proj1", "proj2"


def stage(db: psycopg.Connection[Any], request: str, person: str = "ann") -> None:
    db.execute(f"BEGIN; SET LOCAL daybook.request_id = '{request}'")
    db.execute(f"SET LOCAL daybook.person = '{person}'")
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO patient VALUES (1)")
    db.execute("INSERT INTO rx VALUES (%s)", [request])


def finish(db: psycopg.Connection[Any], request: str | None = None, person: str = "ann") -> str:
    with closing(db):
        try:
            if request:
                # So that this projection has applied every earlier try.
                db.execute("SELECT 1")
                stage(db, request, person)
            db.execute("COMMIT")
        except psycopg.Error as error:
            detail = f" {error.diag.message_detail}" if error.sqlstate == "YD004" else ""
            return f"{error.sqlstate}{detail}"
    return "COMMIT"


def check() -> list[str]:
    rig.DAYBOOK = BUILDS[1]
    with Cluster(projections=2) as c:
        c.stop(NEW)
        rig.DAYBOOK = BUILDS[0]
        c.start(NEW)
        c.settle()
        db, wrong = c.connect(NEW), []
        db.execute("CREATE TABLE patient (id INT PRIMARY KEY); CREATE TABLE rx (request TEXT)")
        db.execute("INSERT INTO patient VALUES (1)")

        def expect(what: str, got: object, *expected: object) -> None:
            if got not in expected:
                wrong.append(f"{what}: expected {expected}, got {got}")

        for holder in NEW, OLD:
            stalled, closed, after = c.connect(holder), f"YD004 {holder}#try-2", f"{holder}#try-2"
            stage(stalled, holder)
            if holder == NEW:
                expect("an old try of a reserved id", finish(c.connect(OLD), holder), "YD003")
            expect("a new try of a reserved id", finish(c.connect(NEW), holder), closed)
            expect("an old try of a closed id", finish(c.connect(OLD), holder), closed)
            expect("the stalled commit", finish(stalled), closed, "40001")
            for name in holder, NEW, OLD:
                expect(f"the next id on {name}", finish(c.connect(name), after), "COMMIT")
            expect("another person", finish(c.connect(NEW), after, "bo"), "22023")

        # The 40001 of a new holder's commit frees the id for an old projection too.
        stalled = c.connect(NEW)
        stage(stalled, "freed")
        db.execute("DELETE FROM patient")
        expect("a commit after a change", finish(stalled), "40001")
        expect("an old try of a freed id", finish(c.connect(OLD), "freed"), "COMMIT")

        rows = db.execute("SELECT request FROM rx ORDER BY 1").fetchall()
        expect("the rows", rows, [("freed",), (f"{NEW}#try-2",), (f"{OLD}#try-2",)])
        return wrong


run(check)
