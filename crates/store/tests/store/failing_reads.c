/* Loaded into a test's child process, where it makes reads fail as a disk's do.
   FAILING_READS is "PART_OF_PATH ERRNO OFFSET SKIPPED COUNT". A read of such a file fails if it covers OFFSET, and any
   read or open does if OFFSET is -1. The first SKIPPED of them succeed, and so do all after the next COUNT. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int fails(int fd, long at, size_t len) {
    static long seen;
    char part[128], link[32], path[1024] = "";
    long number, offset, skipped, count;
    sscanf(getenv("FAILING_READS"), "%127s %ld %ld %ld %ld", part, &number, &offset, &skipped, &count);
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0) return 0;
    /* A file that leaves its table takes its bad sectors along. */
    if (!strstr(path, part) && !(strstr(part, "/history/tables/") && strstr(path, "/history/unread/"))) return 0;
    if ((offset == -2) != (at == -2)) return 0;
    if (offset >= 0 && (offset < at || offset >= at + (long)len)) return 0;
    long nth = __atomic_fetch_add(&seen, 1, __ATOMIC_RELAXED);
    if (nth < skipped || nth >= skipped + count) return 0;
    if (nth == skipped) dprintf(STDOUT_FILENO, "\na read failed\n");
    errno = number;
    return 1;
}

ssize_t pread64(int fd, void *into, size_t len, off64_t at) {
    __typeof__(pread64) *real = dlsym(RTLD_NEXT, "pread64");
    return fails(fd, at, len) ? -1 : real(fd, into, len, at);
}

ssize_t read(int fd, void *into, size_t len) {
    __typeof__(read) *real = dlsym(RTLD_NEXT, "read");
    return fails(fd, lseek(fd, 0, SEEK_CUR), len) ? -1 : real(fd, into, len);
}

/* With an OFFSET of -2, only writes fail: those of part of a block, for which the kernel must read the rest. */
ssize_t pwrite64(int fd, const void *from, size_t len, off64_t at) {
    __typeof__(pwrite64) *real = dlsym(RTLD_NEXT, "pwrite64");
    return (at | len) % 4096 && fails(fd, -2, 0) ? -1 : real(fd, from, len, at);
}

int open64(const char *path, int flags, ...) {
    __typeof__(open64) *real = dlsym(RTLD_NEXT, "open64");
    va_list more;
    va_start(more, flags);
    int fd = real(path, flags, va_arg(more, int));
    va_end(more);
    if (fd < 0 || (flags & O_ACCMODE) != O_RDONLY || !fails(fd, -1, 0)) return fd;
    int number = errno;
    close(fd);
    errno = number;
    return -1;
}
