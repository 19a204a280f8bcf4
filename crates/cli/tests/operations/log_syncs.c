// Preloaded by durability.rs. Appends to the file SYNC_LOG what each sync call makes durable:
// `file INODE SIZE` for a file, and `entry DIRECTORY_INODE NAME` for each entry of a directory.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
  FILE *log = fopen(getenv("SYNC_LOG"), "a");
  struct stat status;
  fstat(descriptor, &status);
  if (S_ISDIR(status.st_mode)) {
    DIR *directory = fdopendir(openat(descriptor, ".", O_RDONLY));
    for (struct dirent *entry; (entry = readdir(directory));)
      fprintf(log, "entry %ju %s\n", (uintmax_t)status.st_ino, entry->d_name);
    closedir(directory);
  } else {
    fprintf(log, "file %ju %jd\n", (uintmax_t)status.st_ino, (intmax_t)status.st_size);
  }
  fclose(log);
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }
