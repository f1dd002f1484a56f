/* Preloaded after slow_disk.c. In the folder $UNSYNCED, it keeps what each write has replaced until
 * its file is synced. Writes fail while $UNSYNCED.full exists, except under $MARKERS, which is
 * in memory. power.py reads the notes. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

struct note {
  int64_t offset, length, size_before;
  char replaced[];
};

static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;

static int find_notes(int file, struct stat *about, char *path) {
  const char *folder = getenv("UNSYNCED");
  if (!folder || fstat(file, about) || !S_ISREG(about->st_mode) || !about->st_nlink) return 0;
  return snprintf(path, PATH_MAX, "%s/%lu-%lu", folder, about->st_dev, about->st_ino);
}

static int is_marker(int file) {
  const char *folder = getenv("MARKERS");
  char link[32], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, folder, strlen(folder));
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
  struct stat about;
  char path[PATH_MAX], flag[PATH_MAX];
  int is_full = 0;
  pthread_mutex_lock(&turn);
  if (find_notes(file, &about, path)) {
    snprintf(flag, sizeof flag, "%s.full", getenv("UNSYNCED"));
    is_full = offset + (off64_t)length > about.st_size && access(flag, F_OK) == 0 &&
              !is_marker(file);
    struct note *note = calloc(1, sizeof *note + length);
    *note = (struct note){offset, length, about.st_size};
    int notes = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    if (!is_full && pread(file, note->replaced, length, offset) >= 0 &&
        write(notes, note, sizeof *note + length) < 0)
      abort();
    close(notes);
    free(note);
  }
  ssize_t written = is_full ? -1 : syscall(SYS_pwrite64, file, bytes, length, offset);
  int error = is_full ? ENOSPC : errno;
  pthread_mutex_unlock(&turn);
  errno = error;
  return written;
}

/* slow_disk.c calls this just before each sync. */
void forget_unsynced(int file) {
  struct stat about;
  char path[PATH_MAX];
  pthread_mutex_lock(&turn);
  if (find_notes(file, &about, path)) unlink(path);
  pthread_mutex_unlock(&turn);
}
