// Used by durability.rs. As a preloaded library, it fails each fsync of a write-ahead log file and, like
// Linux, leaves its pages clean. As a program, it exits with 1 if a file has pages that can be evicted.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  char link[32], path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  int result = syscall(SYS_fdatasync, descriptor);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/wal/")) return result;
  errno = EIO;
  return -1;
}

static int is_first_page_cached(int descriptor) {
  unsigned char status;
  void *page = mmap(NULL, 1, PROT_READ, MAP_SHARED, descriptor, 0);
  if (mincore(page, 1, &status) != 0) exit(2);
  return status & 1;
}

int main(int argument_count, char **arguments) {
  int descriptor = open(arguments[argument_count - 1], O_RDONLY);
  int was_cached = is_first_page_cached(descriptor);
  posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  return was_cached && !is_first_page_cached(descriptor);
}
