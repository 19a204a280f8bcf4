// Preloaded by slowness.rs. Each fdatasync waits for as many milliseconds as the file SYNC_DELAY_FILE
// holds, or until that file changes to a lower number.
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int read_delay_ms(void) {
  int delay_ms = 0;
  FILE *file = fopen(getenv("SYNC_DELAY_FILE"), "r");
  if (!file) return 0;
  if (fscanf(file, "%d", &delay_ms) != 1) delay_ms = 0;
  fclose(file);
  return delay_ms;
}

int fdatasync(int descriptor) {
  for (int waited_ms = 0; waited_ms < read_delay_ms(); waited_ms += 20) usleep(20000);
  return syscall(SYS_fdatasync, descriptor);
}
