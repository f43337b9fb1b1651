/* Preloaded into the player, and so into its replicas: gives each slot cores, a disk and a link of its own.

   $SCALE_CORES has five lists of cores, such as "0,1 2,3 4,5 6,7 8,9". $SCALE_DELAYS names a file of ten 32-bit
   numbers, which may change during a run: the microseconds that each slot's flushes take longer, and then those by
   which all that it sends is late. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SLOTS = 5 };
static const int no_delay;
static const volatile int *flush_us = &no_delay, *send_us = &no_delay;

static void pin(int slot) {
    char *list = getenv("SCALE_CORES");
    while (slot--) list = strchr(list, ' ') + 1;
    cpu_set_t cores;
    CPU_ZERO(&cores);
    do CPU_SET(strtol(list, &list, 10), &cores); while (*list++ == ',');
    sched_setaffinity(0, sizeof cores, &cores);
}

__attribute__((constructor)) static void start(int argc, char **argv) {
    if (argc < 4 || strcmp(argv[1], "replica")) return;
    int slot = -1;
    for (int i = 2; i + 1 < argc; i++)
        if (!strcmp(argv[i], "--dir")) slot = argv[i + 1][strlen(argv[i + 1]) - 1] - '0';
    if (slot < 0 || slot >= SLOTS) return;
    pin(slot);
    int file = open(getenv("SCALE_DELAYS"), O_RDONLY | O_CLOEXEC);
    int *delays = mmap(0, 2 * SLOTS * sizeof(int), PROT_READ, MAP_SHARED, file, 0);
    flush_us = delays + slot, send_us = delays + SLOTS + slot;
}

static int flush(long call, int fd) {
    if (*flush_us) usleep(*flush_us);
    return syscall(call, fd);
}

int fdatasync(int fd) { return flush(SYS_fdatasync, fd); }
int fsync(int fd) { return flush(SYS_fsync, fd); }

struct packet {
    struct packet *next;
    struct timespec due;
    int socket;
    size_t length;
    char bytes[];
};
static struct packet *first, *last;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t has_packet = PTHREAD_COND_INITIALIZER;
static pthread_t line;

static void send_whole(const struct packet *packet) {
    for (size_t at = 0; at < packet->length;) {
        long sent = syscall(SYS_sendto, packet->socket, packet->bytes + at, packet->length - at, MSG_NOSIGNAL, 0, 0);
        if (sent > 0) at += sent;
        else if (errno != EAGAIN || poll(&(struct pollfd){packet->socket, POLLOUT}, 1, 100) < 1) {
            shutdown(packet->socket, SHUT_RDWR);
            return;
        }
    }
}

static void *deliver(void *unused) {
    pthread_setname_np(pthread_self(), "delay-line");
    for (;;) {
        pthread_mutex_lock(&lock);
        while (!first) pthread_cond_wait(&has_packet, &lock);
        struct packet *packet = first;
        pthread_mutex_unlock(&lock);
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &packet->due, 0);
        send_whole(packet);
        close(packet->socket);
        /* It stays in the line until it has left, so that nothing overtakes it. */
        pthread_mutex_lock(&lock);
        first = packet->next;
        pthread_mutex_unlock(&lock);
        free(packet);
    }
}

ssize_t send(int socket, const void *bytes, size_t length, int flags) {
    if (!*send_us && !first) return syscall(SYS_sendto, socket, bytes, length, flags, 0, 0);
    struct packet *packet = malloc(sizeof *packet + length);
    *packet = (struct packet){.socket = fcntl(socket, F_DUPFD_CLOEXEC, 0), .length = length};
    memcpy(packet->bytes, bytes, length);
    clock_gettime(CLOCK_MONOTONIC, &packet->due);
    long ns = packet->due.tv_nsec + 1000L * *send_us;
    packet->due.tv_sec += ns / 1000000000, packet->due.tv_nsec = ns % 1000000000;
    pthread_mutex_lock(&lock);
    if (!line) pthread_create(&line, 0, deliver, 0);
    if (first) last->next = packet;
    else first = packet;
    last = packet;
    pthread_cond_signal(&has_packet);
    pthread_mutex_unlock(&lock);
    return length;
}
