// Preloaded into a node, this makes reads of its store fail with EIO. It also lists what is synced, in the file $SYNCED.
//
// While the file $FAULT exists, it has two numbers: how many reads pass first, and how many then fail. With two more, an
// inode and an offset, only reads of that place count. The file is removed when they have all failed.
// While the file $HANG exists, no read of the store returns. With $HANGS_IN, that is so only on threads of that name.
// From sync number $FILLS_FROM on, each one first adds to the file $FILLS until its disk is full.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static long reads, syncs;

static const char *path_of(int fd) {
    static __thread char path[4096];
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, sizeof path - 1);
    path[length < 0 ? 0 : length] = 0;
    return path;
}

static void fill(void) {
    static const char block[4096];
    int filler = open(getenv("FILLS"), O_WRONLY | O_APPEND);
    while (write(filler, block, sizeof block) > 0) {}
    close(filler);
}

static void list_sync(int fd) {
    FILE *list = getenv("SYNCED") ? fopen(getenv("SYNCED"), "a") : NULL;
    if (list) {
        fprintf(list, "%s\n", path_of(fd));
        fclose(list);
    }
}

int fsync(int fd) {
    if (getenv("FILLS") && __atomic_add_fetch(&syncs, 1, __ATOMIC_SEQ_CST) >= atol(getenv("FILLS_FROM"))) fill();
    list_sync(fd);
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    list_sync(fd);
    return syscall(SYS_fdatasync, fd);
}

static int fails(int fd, off64_t offset, size_t length) {
    FILE *plan = strstr(path_of(fd), "/store/") ? fopen(getenv("FAULT"), "r") : NULL;
    if (!plan) return 0;
    long passing, failing, inode, at;
    int numbers = fscanf(plan, "%ld %ld %ld %ld", &passing, &failing, &inode, &at);
    fclose(plan);
    struct stat file;
    if (numbers < 2 || fstat(fd, &file) != 0) return 0;
    if (numbers == 4 && ((long)file.st_ino != inode || at < offset || at >= offset + (long)length)) return 0;
    long count = __atomic_add_fetch(&reads, 1, __ATOMIC_SEQ_CST);
    if (count == passing + failing) {
        unlink(getenv("FAULT"));
        reads = 0;
    }
    return count > passing;
}

static int may_hang(void) {
    char thread[16] = "";
    return getenv("HANG") && (!getenv("HANGS_IN") || (prctl(PR_GET_NAME, thread), !strcmp(thread, getenv("HANGS_IN"))));
}

ssize_t pread64(int fd, void *into, size_t length, off64_t offset) {
    while (may_hang() && strstr(path_of(fd), "/store/") && access(getenv("HANG"), F_OK) == 0) usleep(100000);
    if (!fails(fd, offset, length)) return syscall(SYS_pread64, fd, into, length, offset);
    errno = EIO;
    return -1;
}
