// Preloaded, this lets a test take time off CLOCK_MONOTONIC alone, as a machine's sleep does on Linux.
// That clock is ahead by as many seconds as the file named in LEAD_FILE has bytes.
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
  struct stat lead;
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_MONOTONIC && stat(getenv("LEAD_FILE"), &lead) == 0) time->tv_sec += lead.st_size;
  return result;
}
