// Preloaded into the nodes. A process has a fault while the file `FAULT.PID` exists in the directory
// that VERACT_DISK_FAULT_DIRECTORY names.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_fault(const char *name) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s.%d", getenv("VERACT_DISK_FAULT_DIRECTORY"), name, getpid());
  return access(path, F_OK) == 0;
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
  if (has_fault("Full")) {
    errno = ENOSPC;
    return -1;
  }
  return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}

int fdatasync(int descriptor) {
  while (has_fault("Hung")) usleep(10000);
  return syscall(SYS_fdatasync, descriptor);
}
