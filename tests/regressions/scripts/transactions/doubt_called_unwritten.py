"""A write that commits is answered YD003, "nothing was written; retry", when the disk stalls.

Steps: syncs stall for 12 s on every node, as when they share one disk (needs a C compiler).
Meanwhile a client sends `UPDATE ... SET fills = fills + 1 RETURNING fills`. It then does what docs/transactions.md
says for the error that it got: after YD003 it sends the statement again. Both a `synced` role and one in the default
mode do so.

Expected: success or 40003, and one fill. "After any error but 40003, nothing was written" (docs/guarantees.md).
Got: YD003 with the hint "Retry", and two fills. The commit's own error is 40003, but a RETURNING is recorded as a
read, that record cannot be saved in time either, and its error replaces the first.
"""

import subprocess
import threading
import time
from pathlib import Path

import psycopg
from rig import Cluster, run

STALL = 12
#: A strict role's record is committed before its write is sent, so only a synced one is sure to get that far.
ROLES = ("synced", "usual")
SHIM = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int stalled(long call, int file) {
  while (access(getenv("STALL"), F_OK) == 0) usleep(10000);
  return syscall(call, file);
}
int fsync(int file) { return stalled(SYS_fsync, file); }
int fdatasync(int file) { return stalled(SYS_fdatasync, file); }
"""
DISPENSE = "UPDATE rx SET fills = fills + 1 WHERE id = 1 RETURNING fills"


def case(c: Cluster, flag: Path, role: str) -> list[str]:
    with c.connect(user=role, password="pw") as db:
        db.execute("UPDATE rx SET fills = 0")
        time.sleep(0.5)
        flag.touch()
        (end := threading.Timer(STALL, flag.unlink)).start()
        try:
            db.execute(DISPENSE)
            code, said = "", ""
        except psycopg.Error as error:
            code, said = error.sqlstate or "", " ".join(str(error).split())
    end.join()
    c.settle()
    if code in ("", "40003"):
        return []
    with c.connect(user=role, password="pw") as db:
        time.sleep(1)
        fills = db.execute(DISPENSE).fetchall()[0][0]
    return [f"{role}: after {code} ({said}) and one retry, fills is {fills} and not 1"] * (
        fills != 1
    )


def check() -> list[str]:
    with Cluster(3, 1) as c:
        shim, flag = c.scratch / "shim.so", c.scratch / "stall"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True, check=True
        )
        c.stop(*c.ports)
        c.start(*c.ports, LD_PRELOAD=str(shim), STALL=str(flag))
        c.settle()
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id INT PRIMARY KEY, fills INT)")
            db.execute("INSERT INTO rx VALUES (1, 0)")
            for role in ROLES:
                db.execute(
                    f"CREATE ROLE {role} LOGIN PASSWORD 'pw'; GRANT SELECT, UPDATE ON rx TO {role}"
                )
            db.execute("ALTER ROLE synced SET daybook.read_log = 'synced'")
        return [line for role in ROLES for line in case(c, flag, role)]


run(check)
