/* Preloaded into each node. While the file $SLOW_DISK exists, every sync takes 0.4 s longer,
 * which is what a disk of 20 operations a second does to one. While $FAILING_DISK does, each fails. */
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

/* From unsynced.c, if that is loaded too. */
extern void forget_unsynced(int file) __attribute__((weak));

static int is_raised(const char *variable) {
  const char *flag = getenv(variable);
  return flag && access(flag, F_OK) == 0;
}

static int sync_slowly(long call, int file) {
  if (is_raised("SLOW_DISK")) usleep(400000);
  if (is_raised("FAILING_DISK")) {
    errno = EIO;
    return -1;
  }
  if (forget_unsynced) forget_unsynced(file);
  return syscall(call, file);
}

int fsync(int file) { return sync_slowly(SYS_fsync, file); }
int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
