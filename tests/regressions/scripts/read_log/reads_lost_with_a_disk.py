"""At the default settings, answered reads leave no record if their projection's disk is lost or damaged.

Steps: a role reads a prescription 20 times. Then one of three things happens to that one projection, and
afterwards `daybook.readers()` is asked who saw the record.
  lost:     it is killed at once, and its disk is replaced
  cut off:  it had lost the log three seconds before, and went on answering AS OF; then the same
  damaged:  as before, but its disk is kept, with one flipped bit near the start of its file of records
Expected: each answered read is listed. docs/guarantees.md covers an empty or damaged
disk on any projection, and docs/read-log.md begins "Daybook records every read". A projection that has lost the
log may refuse instead. The role's mode is left unset on purpose.
All of it is then done as a `synced` role, which must be answered. It may lose records, but then readers() must show a
gap (design.md). Any row of readers() that is no role's read counts as one, so each case has its own cluster.
Got: they are missing, and nothing in SQL or in `daybook status` says that any are.
"""

import shutil
import time

import psycopg
from rig import MODES, Cluster, run, set_mode

READS = 20


def case(c: Cluster, admin: psycopg.Connection, mode: str, key: str) -> list[str]:
    [(position,)] = admin.execute("INSERT INTO rx VALUES (%s) RETURNING _position", [key])
    auditor = c.connect("proj2", user="auditor", password="pw")
    auditor.execute("SELECT 1")
    time.sleep(0.5)
    if key != "lost":
        auditor.execute("SET daybook.wait_limit = '200ms'")
        c.pause(*c.logs)
        time.sleep(3)
    answered = 0
    try:
        for _ in range(READS):
            query = "SELECT * FROM rx AS OF POSITION %s WHERE id = %s"
            answered += len(auditor.execute(query, [position, key]).fetchall())
    except psycopg.DatabaseError as error:
        is_refusal = isinstance(error, psycopg.OperationalError) or error.sqlstate == "YD003"
        if key == "lost" or mode == "synced" or not is_refusal:
            raise
    if key != "lost":
        # What is sent to a paused replica waits in its socket, and must not outlive the outage.
        c.kill(*c.logs)
    c.kill("proj2")
    if key == "damaged":
        for file in (c.dir / "proj2").glob("read-log-*"):
            if len(data := bytearray(file.read_bytes())) > 20:
                data[20] ^= 1
                file.write_bytes(data)
    else:
        shutil.rmtree(c.dir / "proj2")
    c.start("proj2", *(name for name in c.logs if not c.alive(name)))
    c.settle()
    time.sleep(1)
    rows = admin.execute("SELECT role, certainty FROM daybook.readers('rx', %s)", [key]).fetchall()
    reads = [
        role
        for role, certainty in rows
        if role in ("auditor", "admin") and certainty in ("certain", "possible")
    ]
    listed, shows_gap = reads.count("auditor"), len(reads) < len(rows)
    if listed >= answered or (mode == "synced" and shows_gap):
        return []
    return [
        f"{mode}, {key}: {answered} reads were answered, {listed} are listed, and a gap is shown: {shows_gap}"
    ]


def check(mode: str, key: str) -> list[str]:
    with Cluster(logs=3, projections=2) as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (id TEXT PRIMARY KEY)")
        admin.execute("CREATE ROLE auditor LOGIN PASSWORD 'pw'")
        admin.execute("GRANT SELECT ON rx TO auditor")
        set_mode(admin, mode, "auditor")
        return case(c, admin, mode, key)


run(
    lambda: [
        line
        for mode in MODES
        for key in ("lost", "cut off", "damaged")
        for line in check(mode, key)
    ]
)
