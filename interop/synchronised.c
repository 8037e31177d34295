// Preloaded, this lets a test say whether the kernel's clock is synchronised. It is if SYNCHRONISED is 1.
#include <stdlib.h>
#include <sys/timex.h>

int adjtimex(struct timex *state) { return atoi(getenv("SYNCHRONISED")) ? TIME_OK : TIME_ERROR; }
