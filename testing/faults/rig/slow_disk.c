/* Preloaded into a replica. Each flush first waits for as many milliseconds as the file $FLUSH_DELAY holds.
   With a negative number, it fails. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long delay_ms(void) {
    long ms = 0;
    FILE *file = fopen(getenv("FLUSH_DELAY"), "r");
    if (file) {
        if (fscanf(file, "%ld", &ms) != 1) ms = 0;
        fclose(file);
    }
    return ms;
}

static int flush(const char *name, int fd) {
    /* The file is read again and again, so that a test can end a hang. */
    for (long waited = 0; waited < delay_ms(); waited += 10) usleep(10000);
    if (delay_ms() < 0) return errno = EIO, -1;
    int (*real)(int) = dlsym(RTLD_NEXT, name);
    return real(fd);
}

int fsync(int fd) { return flush("fsync", fd); }
int fdatasync(int fd) { return flush("fdatasync", fd); }
