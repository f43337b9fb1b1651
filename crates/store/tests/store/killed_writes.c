/* Loaded into a test's child process, which it kills just before the change to a data folder that KILL_AT counts to. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

static void count(void) {
    static long seen;
    if (__atomic_fetch_add(&seen, 1, __ATOMIC_RELAXED) == atol(getenv("KILL_AT"))) raise(SIGKILL);
}

static void count_if_stored(int fd) {
    char link[32], path[1024] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/")) count();
}

int rename(const char *from, const char *to) { return count(), REAL(rename)(from, to); }
int unlink(const char *path) { return count(), REAL(unlink)(path); }
int mkdir(const char *path, mode_t mode) { return count(), REAL(mkdir)(path, mode); }
ssize_t write(int fd, const void *from, size_t len) { return count_if_stored(fd), REAL(write)(fd, from, len); }

ssize_t pwrite64(int fd, const void *from, size_t len, off64_t at) {
    return count_if_stored(fd), REAL(pwrite64)(fd, from, len, at);
}

int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    int mode = va_arg(more, int);
    va_end(more);
    if (flags & O_CREAT) count();
    return REAL(open64)(path, flags, mode);
}
