"""`status --wait` passes, and the next step of the manual's rolling restart then fails writes.

Three log replicas; needs a C compiler. CASE picks one fault, and CONTROL=1 leaves it out.
  disk:  one follower's syncs take 15 s each, so it is 15 s and more behind the commit point
  link:  the two followers cannot connect to each other, as behind a firewall; the leader is restarted
  clock: one follower's clock is a second behind
"""

import os
import subprocess
import threading
import time

import psycopg
from rig import Cluster, daybook, run

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int fdatasync(int file) {
  if (getenv("SLOW") && access(getenv("SLOW"), F_OK) == 0) sleep(15);
  return syscall(SYS_fdatasync, file);
}
int connect(int file, __CONST_SOCKADDR_ARG to, socklen_t size) {
  if (getenv("BARRED") && ntohs(to.__sockaddr_in__->sin_port) == atoi(getenv("BARRED")))
    return errno = ECONNREFUSED, -1;
  return syscall(SYS_connect, file, to.__sockaddr__, size);
}
int clock_gettime(clockid_t id, struct timespec *out) {
  int result = syscall(SYS_clock_gettime, id, out);
  if (id == CLOCK_REALTIME && getenv("LATE")) out->tv_sec -= 1;
  return result;
}
"""


def attempt(case: str) -> list[str]:
    with Cluster(logs=3) as c:
        shim, slow = c.scratch / "shim.so", c.scratch / "slow"
        build = ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"]
        subprocess.run(build, input=SHIM, text=True, check=True)
        leader = c.leader()
        sick, other = (name for name in c.logs if name != leader)
        faults = {
            "disk": {sick: {"SLOW": str(slow)}},
            "link": {sick: {"BARRED": str(c.ports[other])}, other: {"BARRED": str(c.ports[sick])}},
            "clock": {sick: {"LATE": "1"}},
        }[case]
        for name, env in faults.items():
            c.stop(name)
            c.start(name, LD_PRELOAD=str(shim), **({} if os.environ.get("CONTROL") else env))
            if daybook("status", "--config", c.config, "--wait", 15).returncode:
                return []
        db, done = c.connect(), threading.Event()
        db.execute("CREATE TABLE t (id serial PRIMARY KEY)")
        slow.touch()

        def write() -> None:
            while not done.wait(0.02):
                db.execute("INSERT INTO t DEFAULT VALUES")

        writer = threading.Thread(target=write)
        writer.start()
        time.sleep(5)
        status = daybook("status", "--config", c.config, "--wait", 40)
        done.set()
        writer.join()
        print(status.stdout)
        if status.returncode:
            return []
        away = leader if case == "link" else other
        c.stop(away)
        time.sleep(6 if case == "clock" else 0)  # A silent peer's clock has a say for five seconds.
        try:
            db.execute("INSERT INTO t DEFAULT VALUES")
        except psycopg.Error as error:
            return [f"{case}: status --wait passed; with only {away} stopped, {error.sqlstate}"]
        return []


run(
    lambda: [
        line for case in os.environ.get("CASE", "disk link clock").split() for line in attempt(case)
    ]
)
