// Preloaded into a process, this makes its filesystem slow or moves its wall clock.
//
//   SLOW_SYNCFS_MS   every syncfs takes this long, as on a filesystem with much unwritten data
//   CLOCK_AHEAD_MS   is added to the wall clock. Monotonic clocks are left alone.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ({ static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name); real; })

static long long ahead_ms;

__attribute__((constructor)) static void start(void) {
    const char *ahead = getenv("CLOCK_AHEAD_MS");
    if (ahead) ahead_ms = atoll(ahead);
}

// Only the filesystem of the working folder is slow.
int syncfs(int fd) {
    const char *ms = getenv("SLOW_SYNCFS_MS");
    struct stat synced, here;
    if (ms && !fstat(fd, &synced) && !stat(".", &here) && synced.st_dev == here.st_dev) usleep(atol(ms) * 1000);
    return REAL(syncfs)(fd);
}

static void move(struct timespec *time) {
    long long ns = time->tv_sec * 1000000000LL + time->tv_nsec + ahead_ms * 1000000;
    *time = (struct timespec){ns / 1000000000, ns % 1000000000};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    if (ahead_ms && clock == CLOCK_REALTIME) move(time);
    return result;
}

// The kernel's stamps on datagrams go by the same clock.
int recvmmsg(int fd, struct mmsghdr *all, unsigned n, int flags, struct timespec *timeout) {
    int count = REAL(recvmmsg)(fd, all, n, flags, timeout);
    for (int i = 0; ahead_ms && i < count; i++)
        for (struct cmsghdr *c = CMSG_FIRSTHDR(&all[i].msg_hdr); c; c = CMSG_NXTHDR(&all[i].msg_hdr, c))
            if (c->cmsg_level == SOL_SOCKET && c->cmsg_type == SCM_TIMESTAMP) {
                struct timeval *stamp = (struct timeval *)CMSG_DATA(c);
                struct timespec time = {stamp->tv_sec, stamp->tv_usec * 1000};
                move(&time);
                *stamp = (struct timeval){time.tv_sec, time.tv_nsec / 1000};
            }
    return count;
}
