"""A console login is answered before its record is synced.

Steps: preload a library that makes every sync of every node take a second. Time a SQL login, and a console login.
Expected: both wait for a sync. docs/read-log.md: "A login is synced in every mode."
Got: the console gives its token within milliseconds, so a power cut can lose the record of that login.
"""

import http.client
import json
import ssl
import subprocess
import time

from rig import Cluster, run

SLOW_SYNCS = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int file) {
  if (access(getenv("SLOW_WHILE"), F_OK) == 0) sleep(1);
  return syscall(call, file);
}
int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
"""


def check() -> list[str]:
    with Cluster() as c:
        library, flag = c.scratch / "slow.so", c.scratch / "slow"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library],
            input=SLOW_SYNCS,
            text=True,
            check=True,
        )
        c.connect().execute("CREATE ROLE auditor LOGIN PASSWORD 'pw'")
        c.stop("proj1", "log1")
        c.start("log1", "proj1", LD_PRELOAD=str(library), SLOW_WHILE=str(flag))
        c.settle()
        flag.touch()

        started = time.monotonic()
        c.connect(user="auditor", password="pw").close()
        assert time.monotonic() - started > 1, "a SQL login waits for its sync"
        time.sleep(4)

        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=20)
        started = time.monotonic()
        body = json.dumps({"role": "auditor", "password": "pw"})
        web.request("POST", "/api/login", body, {"Content-Type": "application/json"})
        status, took = web.getresponse().status, time.monotonic() - started
        return (
            [f"a console login took {took:.3f} s, and any sync takes 1 s"]
            if status == 200 and took < 1
            else []
        )


run(check)
