/* Loaded into a test's child process, which turns each trouble on by making a file of its name in the folder TROUBLES.
   "no-room": writes to the tables fail. "stall": those to the records wait, and make the file "stalled".
   "size": the data folder holds no more bytes than this file. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

static int with_file(const char *name, int flags) {
    char path[1024];
    snprintf(path, sizeof path, "%s/%s", getenv("TROUBLES"), name);
    int fd = open(path, flags, 0600);
    return fd >= 0 && !close(fd);
}

static __thread off_t used;

static int count(const char *path, const struct stat *found, int kind) {
    used += kind == FTW_F ? found->st_size : 0;
    return 0;
}

static int would_overflow(const char *file, size_t len) {
    char path[1024], *data = strstr(file, "/data/");
    struct stat size;
    snprintf(path, sizeof path, "%s/size", getenv("TROUBLES"));
    if (!data || stat(path, &size)) return 0;
    snprintf(path, sizeof path, "%.*s/data", (int)(data - file), file);
    used = len;
    ftw(path, count, 8);
    return used > size.st_size;
}

ssize_t write(int fd, const void *from, size_t len) {
    char link[32], path[1024] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0) path[0] = 0;
    while (strstr(path, "/data/records/") && with_file("stall", O_RDONLY)) with_file("stalled", O_CREAT), usleep(10000);
    if ((strstr(path, "/data/records/") || strstr(path, "/data/history/")) && with_file("no-room", O_RDONLY))
        return errno = ENOSPC, -1;
    if (would_overflow(path, len)) return errno = ENOSPC, -1;
    return REAL(write)(fd, from, len);
}
