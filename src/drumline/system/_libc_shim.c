/* Stands before libc in workers and their children. It is no Python module: see libc_shim.py.

A signal can fail any call while it waits for a seccomp supervisor, so such a call is made again.
*/
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

typedef long (*function)(long, ...);

static const char *own_path = "";

__attribute__((constructor)) static void find_own_path(void) {
    Dl_info found;
    if (dladdr(&own_path, &found)) own_path = found.dli_fname;
}

/* The supervisor reads paths from this process's memory. Yama allows that only if the process has named it,
   which outlasts an `exec` but not a fork. The filter answers this option with the supervisor's id. */
#define WHO_SUPERVISES 0x80000000L

static void admit_supervisor(void) {
    int before = errno;
    long pid;
    while ((pid = syscall(SYS_prctl, WHO_SUPERVISES, 0L, 0L, 0L, 0L)) < 0 && errno == EINTR) continue;
    if (pid > 0) prctl(PR_SET_PTRACER, pid, 0L, 0L, 0L);
    errno = before;
}

static function next(const char *name) {
    static int has_begun; /* This runs before the first call of any function here. */
    if (!has_begun++) admit_supervisor(), pthread_atfork(NULL, NULL, admit_supervisor);
    /* Before glibc 2.36, `dlsym` gives the oldest version of these. */
    const char *version = !strncmp(name, "posix_spawn", 11) ? "GLIBC_2.15"
                          : !strncmp(name, "glob", 4)       ? "GLIBC_2.27"
                                                            : NULL;
    void *(*versioned)(void *, const char *, const char *) = dlsym(RTLD_DEFAULT, "dlvsym"); /* Not in musl. */
    void *found = version && versioned ? versioned(RTLD_NEXT, name, version) : NULL;
    if (!found) found = dlsym(RTLD_NEXT, name);
    dlerror();
    return (function)found;
}

/* Opening one waits for its other end, and a signal is meant to cut that short. */
static int is_fifo(long folder, long path) {
    struct stat status;
    int found = !syscall(SYS_newfstatat, folder, path, &status, 0L) && S_ISFIFO(status.st_mode);
    errno = EINTR;
    return found;
}

/* Each of these functions takes at most six integers or pointers, so one signature passes them all on. */
#define WRAP(name, ...)                                                                                  \
    static function next_##name;                                                                         \
    __attribute__((constructor)) static void find_##name(void) { next_##name = next(#name); }            \
    long wrap_##name(long a, long b, long c, long d, long e, long f) __asm__(#name);                     \
    long wrap_##name(long a, long b, long c, long d, long e, long f) {                                   \
        if (!next_##name) find_##name(); /* Another library's constructor may come first. */             \
        if (!next_##name) return errno = ENOSYS, -1;                                                     \
        long result;                                                                                     \
        function real = next_##name;                                                                     \
        __VA_ARGS__;                                                                                     \
        return result;                                                                                   \
    }
#define CALL (result = real(a, b, c, d, e, f))
#define AND_64(kind, name) kind(name) kind(name##64)

#define REPEAT(has_failed, may_wait)                                                                     \
    for (int before = errno; (has_failed) && errno == EINTR && !(may_wait);) errno = before
#define CHANGES(name) WRAP(name, REPEAT((int)CALL < 0, 0))
#define OPENS(name) WRAP(name, REPEAT((int)CALL < 0, is_fifo(AT_FDCWD, a)))
#define OPENS_AT(name) WRAP(name, REPEAT((int)CALL < 0, is_fifo(a, b)))
#define OPENS_STREAM(name) WRAP(name, REPEAT(!CALL, is_fifo(AT_FDCWD, a)))
#define HANDLES(name) WRAP(name, REPEAT(CALL == -1, 0))
#define MAKES(name) WRAP(name, REPEAT(!CALL, 0))

AND_64(OPENS, open) AND_64(OPENS, creat) OPENS(__open_2) OPENS(__open64_2)
AND_64(OPENS_AT, openat) OPENS_AT(__openat_2) OPENS_AT(__openat64_2)
AND_64(OPENS_STREAM, fopen) AND_64(MAKES, tmpfile) MAKES(sem_open) MAKES(opendir) AND_64(CHANGES, scandir)
CHANGES(rename) CHANGES(renameat) CHANGES(renameat2) CHANGES(unlink) CHANGES(unlinkat) CHANGES(remove)
CHANGES(mkdir) CHANGES(mkdirat) CHANGES(rmdir) CHANGES(link) CHANGES(linkat)
CHANGES(symlink) CHANGES(symlinkat)
AND_64(CHANGES, truncate) AND_64(CHANGES, ftruncate)
AND_64(CHANGES, stat) AND_64(CHANGES, lstat) AND_64(CHANGES, fstat) AND_64(CHANGES, fstatat) CHANGES(statx)
AND_64(CHANGES, __xstat) AND_64(CHANGES, __lxstat) AND_64(CHANGES, __fxstat) AND_64(CHANGES, __fxstatat)
CHANGES(access) CHANGES(faccessat) CHANGES(eaccess) CHANGES(euidaccess) MAKES(fdopendir)
AND_64(HANDLES, lseek) CHANGES(shm_open) CHANGES(shm_unlink) CHANGES(sem_unlink)
HANDLES(signal) HANDLES(__sysv_signal) HANDLES(sigset) CHANGES(siginterrupt)
CHANGES(sigaction) CHANGES(setsid) CHANGES(setpgid) CHANGES(setpgrp)

/* These cannot be repeated, or hide that an open failed, so signals wait until they return. */
#define UNDISTURBED                                                                                      \
    sigset_t all, before;                                                                                \
    sigemptyset(&all);                                                                                   \
    for (int number = 1; number < 32; number++) sigaddset(&all, number);                                 \
    sigprocmask(SIG_BLOCK, &all, &before), CALL, sigprocmask(SIG_SETMASK, &before, NULL)
#define OPENS_INSIDE(name) WRAP(name, UNDISTURBED)

AND_64(OPENS_INSIDE, freopen) AND_64(OPENS_INSIDE, mkstemp) AND_64(OPENS_INSIDE, mkostemp)
AND_64(OPENS_INSIDE, mkstemps) AND_64(OPENS_INSIDE, mkostemps) OPENS_INSIDE(mkdtemp)
OPENS_INSIDE(getpwnam) OPENS_INSIDE(getpwnam_r) OPENS_INSIDE(getpwuid) OPENS_INSIDE(getpwuid_r)
OPENS_INSIDE(setlocale) OPENS_INSIDE(tzset)
OPENS_INSIDE(fts_open) OPENS_INSIDE(fts_read) OPENS_INSIDE(fts_children)
OPENS_INSIDE(fts64_open) OPENS_INSIDE(fts64_read) OPENS_INSIDE(fts64_children)
AND_64(OPENS_INSIDE, glob)

/* How a confined fork ends: it hangs up, and sleeps until it is killed. So no `wait` of its parent's gets it. */
static int hang_up;

static void park(int number) {
    for (close(hang_up);;) sleep(1 << 20);
}

int drumline_park_on(int number, int end) {
    struct sigaction action = {.sa_handler = park};
    hang_up = end, sigfillset(&action.sa_mask);
    return sigaction(number, &action, NULL);
}

static int tcp_state(int end) {
    struct tcp_info info;
    socklen_t size = sizeof info;
    return getsockopt(end, IPPROTO_TCP, TCP_INFO, &info, &size) ? 0 : info.tcpi_state;
}

/* Callers take EINTR to mean that it is under way, so that stands only if it has to wait for its peer. */
static long connect_again(function real, int end, long address, long size) {
    long result;
    int flags = fcntl(end, F_GETFL), may_wait = !(flags & O_NONBLOCK), state = tcp_state(end);
    if (may_wait && state) {
        for (; state == TCP_CLOSE; state = tcp_state(end))
            if ((int)(result = real(end, address, size)) >= 0 || errno != EINTR) return result;
        return errno = EINTR, -1;
    }
    fcntl(end, F_SETFL, flags | O_NONBLOCK); /* Other sockets do not show whether they have waited. */
    REPEAT((int)(result = real(end, address, size)) < 0, 0);
    if ((int)result < 0 && may_wait && (errno == EAGAIN || errno == EINPROGRESS || errno == EALREADY))
        errno = EINTR;
    fcntl(end, F_SETFL, flags);
    return result;
}

WRAP(connect, if ((int)CALL < 0 && errno == EINTR) result = connect_again(real, a, b, c))

/* A child has the filter whatever its environment, so it needs this library too. */
#define VARIABLE "LD_PRELOAD="

static const char *preloads_in(char **environment, size_t *count) {
    const char *found = "";
    for (*count = 0; environment && environment[*count]; ++*count)
        if (!strncmp(environment[*count], VARIABLE, strlen(VARIABLE)))
            found = environment[*count] + strlen(VARIABLE);
    return found;
}

static int is_missing_from(const char *preloads) {
    return !strstr(preloads, own_path) && prctl(PR_GET_NO_NEW_PRIVS, 0L, 0L, 0L, 0L) == 1;
}

#define KEEPING_LIBRARY(environment)                                                                     \
    size_t count, kept = 0;                                                                              \
    char **given = (char **)environment;                                                                 \
    const char *others = preloads_in(given, &count);                                                     \
    char *entries[count + 2], entry[sizeof VARIABLE + strlen(others) + 1 + strlen(own_path)];            \
    if (is_missing_from(others)) {                                                                       \
        for (size_t i = 0; i < count; i++)                                                               \
            if (strncmp(given[i], VARIABLE, strlen(VARIABLE))) entries[kept++] = given[i];               \
        strcpy(stpcpy(stpcpy(stpcpy(entry, VARIABLE), others), *others ? ":" : ""), own_path);           \
        entries[kept++] = entry, entries[kept] = NULL, environment = (long)entries;                      \
    }
#define RUNS(name, environment) WRAP(name, KEEPING_LIBRARY(environment) admit_supervisor(); CALL)
#define RUNS_SHELL(name)                                                                                 \
    WRAP(name, f = (long)environ; KEEPING_LIBRARY(f)                                                     \
         if (kept) setenv("LD_PRELOAD", entry + strlen(VARIABLE), 1); CALL)

RUNS(execve, c) RUNS(execvpe, c) RUNS(fexecve, c) RUNS(posix_spawn, f) RUNS(posix_spawnp, f)
RUNS_SHELL(system) RUNS_SHELL(popen)

int execv(const char *path, char *const words[]) {
    return wrap_execve((long)path, (long)words, (long)environ, 0, 0, 0);
}

int execvp(const char *name, char *const words[]) {
    return wrap_execvpe((long)name, (long)words, (long)environ, 0, 0, 0);
}
