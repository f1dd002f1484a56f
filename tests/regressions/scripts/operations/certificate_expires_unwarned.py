"""Backups stop when the operator's certificate expires, and neither `status` nor `renew` has said a word of it.

Steps: `renew --days 3650`. The clocks of these processes alone are then put 720 days ahead, and later 731.
Expected: "`status` and an alert warn 30 days ahead" (docs/operations.md), or backups that go on.
Got: no advice at day 720. At day 731 every node serves, and `backup` fails: keys/operator/tls.crt has expired.

CONTROL=1 renews for the default 730 days, and so is warned at day 720. It needs a C compiler.
"""

import json
import os
import subprocess

from rig import Cluster, daybook, run

DAYS = 730 if os.environ.get("CONTROL") == "1" else 3650
SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int outcome = real(id, time);
    if (id == CLOCK_REALTIME && getenv("DAYS_AHEAD")) time->tv_sec += 86400L * atol(getenv("DAYS_AHEAD"));
    return outcome;
}
"""


def check() -> list[str]:
    with Cluster() as c:
        shim = c.scratch / "shim.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"],
            input=SHIM,
            text=True,
            check=True,
        )
        daybook("renew", "--config", c.config, "--days", DAYS).check_returncode()

        def advice_on(day: int) -> list[str]:
            c.stop(*c.ports)
            os.environ.update(LD_PRELOAD=str(shim), DAYS_AHEAD=str(day))
            c.start(*c.ports)
            c.settle()
            advice = json.loads(daybook("status", "--config", c.config, "--json").stdout)["advice"]
            return [it["wrong"] for it in advice if "certificate" in it["wrong"]]

        if advice_on(720):
            return []
        late = advice_on(731)
        done = daybook("backup", "--config", c.config, "--to", c.scratch / "backup")
        return (
            [f"no warning at day 720; at day 731, advice {late} and {done.stderr.strip()}"]
            if done.returncode
            else []
        )


run(check)
