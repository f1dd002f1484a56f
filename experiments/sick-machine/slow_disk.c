/* Preloaded into each node. While the file $SLOW_DISK exists, the disk does 20 operations a second,
 * one at a time. A sync takes eight, and one for each 256 KiB written since the last. Reads are
 * taken to be in the system's cache. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { FILES = 65536, OPERATION_BYTES = 256 << 10, OPERATION_MICROS = 50000 };
static atomic_long unsynced_bytes[FILES];
static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;

ssize_t pwrite64(int file, const void *bytes, size_t length, off_t offset) {
  unsynced_bytes[(unsigned)file % FILES] += length;
  return syscall(SYS_pwrite64, file, bytes, length, offset);
}

static int sync_slowly(long call, int file) {
  const char *flag = getenv("SLOW_DISK");
  long left = 8 + atomic_exchange(&unsynced_bytes[(unsigned)file % FILES], 0) / OPERATION_BYTES;
  pthread_mutex_lock(&disk);
  while (left-- > 0 && flag && access(flag, F_OK) == 0) usleep(OPERATION_MICROS);
  pthread_mutex_unlock(&disk);
  return syscall(call, file);
}

int fsync(int file) { return sync_slowly(SYS_fsync, file); }
int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
