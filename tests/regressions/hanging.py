"""One outside thing hangs, for the scripts in `hangs/`. Needs cc and $WEED.

Whatever does not need it must go on, every command must end, `status` must name it, and all must recover unaided.
The cluster has three log replicas that trim, three full projections, a cache, and archives in two folders and a bucket.
LONG=1 hangs each such thing in turn, and also replaces it for good. CASE=N runs one of those. CONTROL=1 hangs nothing.
"""

import itertools
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import psycopg
from caching import SCAN, Caches
from rig import Cluster, daybook, wait_for
from weed import Weed

LONG, CONTROL = (os.environ.get(it) == "1" for it in ("LONG", "CONTROL"))
#: In seconds. docs/failover.md states the first two.
COMMAND_LIMIT, NOTICE_LIMIT, WORK_LIMIT, RECOVERY_LIMIT = 150, 60, 45, 90
BUCKET = "s3://records/pharmacy"
#: Calls on what lies under the path in the file $HUNG wait for as long as it is there.
HUNG_MOUNT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>

long syscall(long, ...);
char *getenv(const char *);
int usleep(unsigned), sscanf(const char *, const char *, ...), snprintf(char *, size_t, const char *, ...);
static const char *hung = "";

__attribute__((constructor)) static void start(void) {
    hung = mmap(0, 4096, PROT_READ, MAP_SHARED, syscall(SYS_openat, -1, getenv("HUNG"), 0), 0);
}

static void by_fd(long fd);

static void by_path(long path) {
    int fd;
    if (!*hung || !path) return;
    if (sscanf((char *)path, "/proc/self/fd/%d", &fd) == 1) by_fd(fd);
    while (*hung && !strncmp((char *)path, hung, strlen(hung))) usleep(50000);
}

static void by_fd(long fd) {
    char link[64], path[4096];
    if (!*hung) return;
    snprintf(link, sizeof link, "/proc/self/fd/%d", (int)fd);
    long length = syscall(SYS_readlinkat, -1, link, path, sizeof path - 1);
    if (length > 0) path[length] = 0, by_path((long)path);
}

#define HANGS(name, wait) \
    long name(long a, long b, long c, long d, long e) { \
        static long (*real)(long, long, long, long, long); \
        if (!real) real = dlsym(RTLD_NEXT, #name); \
        wait; \
        return real(a, b, c, d, e); \
    }
#define BY_PATH(name) HANGS(name, by_path(a))
#define BY_FD(name) HANGS(name, by_fd(a))

BY_PATH(open64) BY_PATH(stat64) BY_PATH(lstat64) BY_PATH(realpath) BY_PATH(opendir)
BY_PATH(mkdir) BY_PATH(rename) BY_PATH(unlink) HANGS(linkat, by_path(b)) HANGS(statx, by_fd(a); by_path(b))
BY_FD(fsync) BY_FD(fdatasync) BY_FD(pread64) BY_FD(pwrite64) BY_FD(ftruncate64)
"""

Words = Sequence[object]


@dataclass
class Thing:
    #: What `status` must call it: an archive's URL, or a node's name.
    name: str
    hang: Callable[[], object]
    mend: Callable[[], object]


def preload(c: Cluster) -> None:
    library, flag = c.scratch / "hung.so", c.scratch / "hung"
    command = ["cc", "-shared", "-fPIC", "-o", str(library), "-xc", "-"]
    subprocess.run(command, input=HUNG_MOUNT, text=True, check=True)
    flag.write_bytes(bytes(4096))
    os.environ.update(LD_PRELOAD=str(library), HUNG=str(flag))


class Site:
    def __init__(self, c: Cluster, weed: Weed) -> None:
        self.c, self.weed, self.caches = c, weed, Caches(c)
        self.archives = [str(self.caches.archive), BUCKET, str(c.scratch / "other")]
        self.wrong: list[str] = []
        self.stopped: list[str] = []
        self.acknowledged: set[int] = set()
        self.numbers = itertools.count()
        with c.connect() as db:
            db.execute("CREATE TABLE visits (id INT PRIMARY KEY)")
            self.scanned = db.execute(SCAN).fetchall()
        self.caches.run("archive", "set", *self.archives)
        self.cache = self.caches.add()
        self.safe = self.copy_folder()
        self.caches.run("archive", "trim", "--keep-mib", 0, "--keys", self.safe)
        wait_for("floors", lambda: all(c.status()[it]["trim"]["floor_position"] for it in c.logs))

    def copy_folder(self) -> Path:
        """Commands that change keys lock the operator's folder, so each that runs beside others has its own."""
        copy = self.new_path()
        shutil.copytree(self.c.dir / "keys", copy / "keys")
        shutil.copy(self.c.config, copy)
        return copy

    def new_path(self) -> Path:
        return self.c.scratch / f"made-{next(self.numbers)}"

    def mount(self, name: str, folder: object) -> Thing:
        def write(content: bytes, at: int) -> None:
            with open(os.environ["HUNG"], "r+b") as flag:
                os.pwrite(flag.fileno(), content, at)

        write(str(folder)[1:].encode(), 1)
        return Thing(name, lambda: write(b"/", 0), lambda: write(b"\0", 0))

    def archive(self, url: str) -> Thing:
        send = self.weed.process.send_signal
        frozen = Thing(url, lambda: send(signal.SIGSTOP), lambda: send(signal.SIGCONT))
        return frozen if url == BUCKET else self.mount(url, url)

    def disk(self, name: str) -> Thing:
        return self.mount(name, self.c.dir / name)

    def node(self, name: str) -> Thing:
        return Thing(name, lambda: self.c.pause(name), lambda: self.c.resume(name))

    def follower(self) -> str:
        return min(set(self.c.logs) - {self.c.leader()})

    def lender(self) -> str:
        """Has the cache borrow from proj1. The others wait until it hangs, or a snapshot would end the loan."""
        c, self.stopped = self.c, ["proj2", "proj3"]
        c.stop(self.cache, *self.stopped)
        self.caches.lengthen_replay()
        self.caches.start_slowly(self.cache)
        return str(wait_for("a lender", lambda: self.caches.report(self.cache)["lender"], 5))

    def status(self) -> dict[str, Any]:
        return dict(json.loads(daybook("status", "--config", self.c.config, "--json").stdout))

    def advice(self) -> str:
        return " ".join(it["wrong"] for it in self.status()["advice"])

    def expect(self, what: str, done: Callable[[], object], seconds: float) -> None:
        began, last = time.monotonic(), ""
        while time.monotonic() - began < seconds:
            try:
                if done() and time.monotonic() - began < seconds:
                    print(f"{time.monotonic() - began:5.1f} s: {what}", flush=True)
                    return
            except psycopg.Error as error:
                last = str(error).splitlines()[0]
            time.sleep(0.2)
        self.wrong.append(f"not within {seconds} s: {what}. {last} {self.advice()}")

    def works(self, name: str) -> bool:
        """It writes, reads rows that a cache must fetch, and reads an entry that has been trimmed."""
        with self.c.connect(name, connect_timeout="10") as db:
            db.execute("INSERT INTO visits VALUES (%s)", [number := next(self.numbers)])
            self.acknowledged.add(number)
            found = {it for (it,) in db.execute("SELECT id FROM visits")}
            if not found >= self.acknowledged or db.execute(SCAN).fetchall() != self.scanned:
                self.wrong.append(f"{name} gave wrong rows")
            return bool(db.execute("SELECT * FROM daybook.log WHERE position = 2").fetchall())

    def check_work(self, without: str, seconds: float) -> None:
        for name in (it for it in self.c.projections if it != without):
            self.expect(f"{name} works", partial(self.works, name), seconds)
        commit = max(it.get("commit_position") or 0 for it in self.status()["nodes"])

        def is_archived() -> bool:
            reached = {it["url"]: it["archived_position"] for it in self.status()["archives"]}
            return all(reached.get(it, 0) >= commit for it in self.archives if it != without)

        self.expect("the archives have those writes", is_archived, seconds)

    def run_all(self, commands: Sequence[Words], must_succeed: bool) -> None:
        def run(words: Words) -> None:
            began, what = time.monotonic(), " ".join(map(str, words[:3]))
            try:
                done = daybook(*words, timeout=COMMAND_LIMIT)
            except subprocess.TimeoutExpired:
                self.wrong.append(f"`{what}` still waits after {COMMAND_LIMIT} s")
                return
            said = done.stderr.strip() if done.returncode else ""
            print(
                f"{time.monotonic() - began:5.1f} s: {what}: {done.returncode} {said}", flush=True
            )
            if done.returncode not in ([0] if must_succeed else [0, 1]):
                self.wrong.append(f"`{what}` fails: {said}")

        with ThreadPoolExecutor(len(commands)) as pool:
            list(pool.map(run, commands))

    def readers_of(self, url: str) -> list[Words]:
        layout = ["--dir", self.new_path(), "--logs", 1, "--projections", 1]
        return [
            ["verify", "--data", url, "--keys", self.safe],
            ["restore", "--from", url, "--keys", self.safe, *layout],
        ]

    def check_commands(self, hung: str) -> None:
        query, config = "SELECT count(*) FROM visits", ["--config", self.c.config]
        unconcerned: list[Words] = [
            ["status"],
            ["archive", "status"],
            ["member", "list"],
            ["backup", "--to", self.new_path()],
            ["sql", query],
            ["export", query],
            ["receipt", "--out", self.new_path(), query],
        ]
        sound = next(it for it in self.archives if it != hung)
        self.run_all([*([*it, *config] for it in unconcerned), *self.readers_of(sound)], True)
        self.run_all([["lead", next(it for it in self.c.logs[::-1] if it != hung), *config]], True)

        concerned: list[Words] = [
            ["archive", "snapshot"],
            ["archive", "set", *self.archives],
            ["archive", "trim", "--keep-mib", 0, "--keys", self.safe],
            ["archive", "stop"],
            ["renew"],
        ]
        if hung in self.archives and not CONTROL:
            concerned += [["archive", "rotate-key", "--keys", self.safe]]
            concerned += [["backup", "--to", f"{hung}-backup"]]
        commands = [[*it, "--config", self.copy_folder()] for it in concerned]
        self.run_all([*commands, *(self.readers_of(hung) if hung in self.archives else [])], False)

    def replace(self, name: str) -> None:
        c, config = self.c, ["--config", self.c.config]
        if name in self.archives:
            self.archives[self.archives.index(name)] = str(self.new_path())
            self.run_all([["archive", "set", *self.archives, *config]], True)
            return
        c.ports[name] += 50
        self.run_all([["member", "replace", name, f"127.0.0.1:{c.ports[name]}", *config]], True)
        # On another machine, while the old one goes on hanging.
        machine, c.processes["hung"], own = self.new_path(), c.processes[name], c.config
        shutil.unpack_archive(c.dir / "bundles" / f"{name}.tar.gz", machine)
        c.config = machine / "cluster.toml"
        c.start(name)
        c.config = own

    def check(self, thing: Thing, is_replaced: bool) -> list[str]:
        print(f"{thing.name} hangs, and is then {'replaced' if is_replaced else 'back'}")
        if not CONTROL:
            thing.hang()
        self.c.start(*self.stopped)
        with ThreadPoolExecutor() as pool:
            is_named = lambda: CONTROL or thing.name in self.advice()
            noticed = pool.submit(self.expect, "`status` names it", is_named, NOTICE_LIMIT)
            self.check_work(thing.name, WORK_LIMIT)
            self.check_commands(thing.name)
            noticed.result()
        self.check_work(thing.name, WORK_LIMIT)
        self.replace(thing.name) if is_replaced else thing.mend()
        self.check_work("", RECOVERY_LIMIT)
        config = ["--config", self.c.config]
        self.run_all(
            [["status", "--wait", RECOVERY_LIMIT, *config], ["archive", "snapshot", *config]], True
        )
        self.expect("`status` is content", lambda: thing.name not in self.advice(), RECOVERY_LIMIT)
        return [f"with {thing.name} hung, {it}" for it in self.wrong]


def hang_in_turn(*choices: Callable[[Site], Thing]) -> list[str]:
    """Without LONG=1, only the first hangs, and it comes back."""
    wrong, cases = [], list(itertools.product(choices, (False, True)))
    for choose, is_replaced in cases if LONG else [cases[int(os.environ.get("CASE", "0"))]]:
        os.environ.pop("LD_PRELOAD", None)
        with Weed() as weed, Cluster(3, 3, preload) as c:
            site = Site(c, weed)
            wrong += site.check(choose(site), is_replaced)
    return wrong
