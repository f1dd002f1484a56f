/* Preloaded into each node. The file $CLOCK_ERROR holds the nanoseconds that its wall clock is ahead. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SECOND = 1000000000 };

static const volatile int64_t *error;
static int (*true_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void attach(void) {
  int file = open(getenv("CLOCK_ERROR"), O_RDONLY);
  void *mapped = mmap(NULL, sizeof *error, PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) abort();
  close(file);
  error = mapped;
  true_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!true_clock) return syscall(SYS_clock_gettime, clock, time);
  int failed = true_clock(clock, time);
  if (!failed && clock == CLOCK_REALTIME) {
    int64_t nanos = (int64_t)time->tv_sec * SECOND + time->tv_nsec + *error;
    *time = (struct timespec){nanos / SECOND, nanos % SECOND};
  }
  return failed;
}
