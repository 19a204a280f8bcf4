// Preloaded by `inject_fault`. The environment variable HOST_FAULT selects one fault.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netdb.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int has_fault(const char *name) { return strcmp(getenv("HOST_FAULT"), name) == 0; }

static int has_path_part(int descriptor, const char *part) {
  char link[32], path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, part);
}

// With `partition`, whether `address` has a port that the file HOST_FAULT_PATH lists at this moment.
static int is_unreachable(const struct sockaddr *address) {
  if (!has_fault("partition") || address->sa_family != AF_INET) return 0;
  char ports[256] = {0}, port[8];
  int descriptor = syscall(SYS_openat, AT_FDCWD, getenv("HOST_FAULT_PATH"), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return 0;
  syscall(SYS_read, descriptor, ports, sizeof ports - 1);
  close(descriptor);
  snprintf(port, sizeof port, ":%d ", ntohs(((const struct sockaddr_in *)address)->sin_port));
  return strstr(ports, port) != NULL;
}

int connect(int descriptor, __CONST_SOCKADDR_ARG address, socklen_t length) {
  if (!is_unreachable(address.__sockaddr__)) {
    return syscall(SYS_connect, descriptor, address.__sockaddr__, length);
  }
  errno = EHOSTUNREACH;
  return -1;
}

// Resets each connection that has received 512 KiB and creates the file `link.reset`, until the file
// `link.repaired` exists. The process must read its sockets on one thread.
ssize_t recv(int descriptor, void *buffer, size_t size, int flags) {
  static size_t byte_counts[1024];
  struct sockaddr_storage peer;
  socklen_t peer_length = sizeof peer;
  if (has_fault("partition") && getpeername(descriptor, (struct sockaddr *)&peer, &peer_length) == 0 &&
      is_unreachable((struct sockaddr *)&peer)) {
    errno = ECONNRESET;
    return -1;
  }
  if (!has_fault("large_responses_lost") || descriptor >= 1024 || access("link.repaired", F_OK) == 0) {
    return recvfrom(descriptor, buffer, size, flags, NULL, NULL);
  }
  ssize_t result = recvfrom(descriptor, buffer, size, flags, NULL, NULL);
  if (result <= 0 || (byte_counts[descriptor] += result) < 512 << 10) return result;
  byte_counts[descriptor] = 0;
  close(creat("link.reset", 0600));
  errno = ECONNRESET;
  return -1;
}

// glibc asks the second name server after 5 s.
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **addresses) {
  if (has_fault("silent_name_server")) sleep(5);
  __typeof__(getaddrinfo) *resolve = dlsym(RTLD_NEXT, "getaddrinfo");
  if (has_fault("two_addresses") && resolve("127.0.0.2", service, hints, addresses) == 0) {
    return resolve("127.0.0.1", service, hints, &(*addresses)->ai_next);
  }
  return resolve(name, service, hints, addresses);
}

// With `hung_volume`, the creation of a pack never returns. The file `creation.blocked` shows that it
// has begun. With `unreadable_file`, each path that contains HOST_FAULT_PATH gives an I/O error.
int open64(const char *path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  int mode = va_arg(arguments, int);
  va_end(arguments);
  if (has_fault("hung_volume") && (flags & O_CREAT) && strstr(path, "/objects/packs/")) {
    syscall(SYS_openat, AT_FDCWD, "creation.blocked", O_CREAT | O_WRONLY, 0600);
    for (;;) pause();
  }
  if (has_fault("unreadable_file") && strstr(path, getenv("HOST_FAULT_PATH"))) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

// ext4 refuses this call once `errors=remount-ro` has applied.
int fdatasync(int descriptor) {
  if (has_fault("read_only_volume") && has_path_part(descriptor, "/added-volume/")) {
    errno = EROFS;
    return -1;
  }
  return syscall(SYS_fdatasync, descriptor);
}

// With `no_free_block`, only a write that needs a new block fails.
ssize_t write(int descriptor, const void *bytes, size_t length) {
  struct stat status;
  int lacks_block = has_fault("no_free_block") && fstat(descriptor, &status) == 0 && !status.st_size;
  if (((has_fault("full_disk") || lacks_block) && has_path_part(descriptor, ".pid")) ||
      (has_fault("full_data_directory") && has_path_part(descriptor, "/data/compute-0/") &&
       !has_path_part(descriptor, ".pid"))) {
    errno = ENOSPC;
    return -1;
  }
  return syscall(SYS_write, descriptor, bytes, length);
}

// The wall clock is an hour ahead once the file `clock.stepped` exists.
int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && has_fault("clock_step") && access("clock.stepped", F_OK) == 0) {
    time->tv_sec += 3600;
  }
  return result;
}

static void suspend_thread(int signal_number) {
  for (;;) pause();
}

// Sends SIGTERM to the process. Any other thread that accepts it is preempted before its handler
// runs. If none does, the signal stays pending, and the calling thread receives it.
static void send_sigterm_to_other_threads(void) {
  sigset_t signals, previous_signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigprocmask(SIG_BLOCK, &signals, &previous_signals);
  struct sigaction suspension = {.sa_handler = suspend_thread}, previous_action;
  sigaction(SIGTERM, &suspension, &previous_action);
  kill(getpid(), SIGTERM);
  // Only a thread that wrongly accepts the signal needs this time.
  usleep(100000);
  sigaction(SIGTERM, &previous_action, NULL);
  sigprocmask(SIG_SETMASK, &previous_signals, NULL);
}

// SIGTERM arrives just before the process replaces its program.
int execvp(const char *program, char *const arguments[]) {
  if (has_fault("sigterm_before_exec")) raise(SIGTERM);
  if (has_fault("sigterm_in_other_thread")) send_sigterm_to_other_threads();
  return execv(program, arguments);
}
