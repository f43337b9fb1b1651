/* Loaded into a test's child process. After each write to the archive, it prints how many bytes are unflushed there. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

static _Atomic size_t all, by_file[65536];

ssize_t pwrite64(int fd, const void *from, size_t len, off64_t at) {
    char link[32], path[1024] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/history/channels/"))
        by_file[fd] += len, fprintf(stderr, "%zu\n", all += len);
    return REAL(pwrite64)(fd, from, len, at);
}

/* Chunks grow where flushes are slow, so no time passes here. */
int clock_gettime(clockid_t clock, struct timespec *now) { return *now = (struct timespec){.tv_sec = 1 << 20}, 0; }

int fdatasync(int fd) {
    all -= by_file[fd], by_file[fd] = 0;
    return REAL(fdatasync)(fd);
}
