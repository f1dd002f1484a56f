"""Disk faults by a preloaded library, and nodes of either release. Needs a C compiler."""

import os
import shutil
import subprocess
from pathlib import Path

import psycopg
import rig
from rig import Cluster, daybook, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
NEW, SIXTH = rig.DAYBOOK, os.environ.get("DAYBOOK_SIXTH", "")
SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int has(const char *kind, unsigned long n) {
  char p[512];
  snprintf(p, sizeof p, "%s/%s%lu", getenv("FAULTS"), kind, n);
  return !access(p, F_OK);
}
static int is(const char *kind, const char *path) {
  struct stat file;
  return !stat(path, &file) && has(kind, file.st_ino);
}
int open64(const char *path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  if (is("open", path) || is("inode", path)) return errno = EUCLEAN, -1;
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int rename(const char *from, const char *to) {
  if (is("inode", from) || is("inode", to)) return errno = EUCLEAN, -1;
  return syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}
int unlink(const char *path) {
  return is("inode", path) ? (errno = EUCLEAN, -1) : syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}
ssize_t pwrite64(int fd, const void *bytes, size_t n, off64_t at) {
  if (has("full", 0) || has("hung", 0)) {
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 511) > 0 && strstr(path, ".open")) {
      while (has("hung", 0)) usleep(20000);
      char *old = malloc(n);  // Writing the same bytes again takes no room.
      int is_same = syscall(SYS_pread64, fd, old, n, at) == n && !memcmp(old, bytes, n);
      free(old);
      if (has("full", 0) && !is_same) return errno = ENOSPC, -1;
    }
  }
  return syscall(SYS_pwrite64, fd, bytes, n, at);
}
"""


class Sick(Cluster):
    #: The nodes that run 0.6.0.
    old: frozenset[str] = frozenset()

    def faults(self, name: str) -> Path:
        (folder := self.scratch / f"faults-{name}").mkdir(exist_ok=True)
        return folder

    def start(self, *names: str, **env: str) -> None:
        if not (shim := self.scratch / "shim.so").exists():
            build = ["cc", "-shared", "-fPIC", "-o", str(shim), "-xc", "-"]
            subprocess.run(build, input=SHIM, text=True, check=True)
        for name in names:
            tool, rig.DAYBOOK = rig.DAYBOOK, SIXTH if name in self.old else NEW
            super().start(name, LD_PRELOAD=str(shim), FAULTS=str(self.faults(name)), **env)
            rig.DAYBOOK = tool

    def spoil(self, name: str, pattern: str, kind: str = "open") -> None:
        """With "open", the file does not open. With "inode", `rename` and `unlink` fail too."""
        bad = max((self.dir / name).glob(pattern))
        if not (flag := self.faults(name) / f"{kind}{bad.stat().st_ino}").exists():
            os.link(bad, flag)

    def forget(self, *names: str) -> None:
        """What a reboot does to the markers."""
        for name in names:
            for marker in self.markers.glob(f"*-{name}-*"):
                shutil.rmtree(marker)

    def writes_within(self, seconds: float) -> bool:
        def can_write() -> bool:
            try:
                with self.connect(connect_timeout="5") as db:
                    db.execute("INSERT INTO t (id) VALUES (-1)")
            except psycopg.Error:
                return False
            return True

        try:
            return bool(wait_for("a write", can_write, seconds))
        except TimeoutError:
            print(daybook("status", "--config", self.config).stdout)
            return False
