/* Stands before libc in workers and their children. It is no Python module: see libc_shim.py.

A signal can fail any call while it waits for a seccomp supervisor, so such a call is made again. And the
filter lets tests of paths pass, since Python makes so many, so those of other code are told to the watcher.
*/
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Half of O_TMPFILE, which the kernel refuses before it looks at the path. */
#define TELLING 020000000
/* As a sixth argument, which no test has, it says that the filter need not ask. */
#define TOLD 0x746F6C64

typedef long (*function)(long, ...);

static unsigned long python_start, python_end;
static int has_told_enough;
static const char *own_path = "";

__attribute__((constructor)) static void find_own_path(void) {
    Dl_info found;
    if (dladdr(&own_path, &found)) own_path = found.dli_fname;
}

static function next(const char *name) {
    /* Before glibc 2.36, `dlsym` gives the oldest version of these. */
    const char *version = !strcmp(name, "realpath")           ? "GLIBC_2.3"
                          : !strncmp(name, "posix_spawn", 11) ? "GLIBC_2.15"
                          : !strncmp(name, "glob", 4)         ? "GLIBC_2.27"
                                                              : NULL;
    void *(*versioned)(void *, const char *, const char *) = dlsym(RTLD_DEFAULT, "dlvsym"); /* Not in musl. */
    void *found = version && versioned ? versioned(RTLD_NEXT, name, version) : NULL;
    if (!found) found = dlsym(RTLD_NEXT, name);
    /* Most wheels call `__xstat`, which a later glibc may have only under its old version. */
    const char *old[] = {"GLIBC_2.2.5", "GLIBC_2.4", "GLIBC_2.17"};
    for (int i = 0; i < 3 && versioned && !found; i++) found = versioned(RTLD_NEXT, name, old[i]);
    dlerror();
    return (function)found;
}

static function bare_call(void) {
    static function found;
    return found ? found : (found = next("syscall"));
}

function drumline_bare_call(void) { return bare_call(); }

/* In a worker and its forks, Python's own tests are watched in Python, which knows whom they serve. */
void drumline_set_python(unsigned long start, unsigned long end) { python_start = start, python_end = end; }

void drumline_tell(int folder, const char *path, int flags) {
    if (has_told_enough || !path || !*path || !strncmp(path, "/proc/", 6) || !strncmp(path, "/sys/", 5) ||
        !strncmp(path, "/usr/lib/", 9) || strstr(path, "/lib/python3."))
        return;
    int before = errno;
    while (bare_call()(SYS_openat, folder, path, TELLING | flags, 0) < 0 && errno == EINTR) continue;
    has_told_enough = errno == ENOSPC;
    errno = before;
}

/* Opening one waits for its other end, and a signal is meant to cut that short. */
static int is_fifo(long folder, long path) {
    struct stat status;
    long failed;
    while ((failed = bare_call()(SYS_newfstatat, folder, path, &status, 0L)) && errno == EINTR) continue;
    int found = !failed && S_ISFIFO(status.st_mode);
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
AND_64(OPENS_STREAM, fopen) AND_64(MAKES, tmpfile) MAKES(sem_open)
CHANGES(rename) CHANGES(renameat) CHANGES(renameat2) CHANGES(unlink) CHANGES(unlinkat) CHANGES(remove)
CHANGES(mkdir) CHANGES(mkdirat) CHANGES(rmdir) CHANGES(link) CHANGES(linkat)
AND_64(CHANGES, truncate) AND_64(CHANGES, ftruncate)
CHANGES(shm_open) CHANGES(shm_unlink) CHANGES(sem_unlink)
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

#define TELL(folder, path, flags)                                                                        \
    if ((unsigned long)__builtin_return_address(0) - python_start >= python_end - python_start)          \
    drumline_tell(folder, (const char *)(path), flags)
/* Calling this takes `TOLD` out of its register, where a later bare call would seem to have it. */
static long do_nothing(long first, ...) { return first; }
static volatile function overwrite = do_nothing;
#define CALL_TOLD REPEAT((int)(result = real(a, b, c, d, e, (long)TOLD)) < 0, 0); overwrite(0, 0, 0, 0, 0, 0)
#define RESOLVES(name) WRAP(name, TELL(AT_FDCWD, a, 0); REPEAT(!CALL, 0))
#define TESTS(name) WRAP(name, TELL(AT_FDCWD, a, 0); CALL_TOLD)
#define TESTS_AT(name) WRAP(name, TELL(a, b, 0); CALL_TOLD)
#define OLD_TESTS(name) WRAP(name, TELL(AT_FDCWD, b, 0); CALL_TOLD)
#define OLD_TESTS_AT(name) WRAP(name, TELL(b, c, 0); CALL_TOLD)

AND_64(TESTS, stat) AND_64(TESTS, lstat) TESTS(access) TESTS(eaccess) TESTS(euidaccess) TESTS(chdir)
TESTS(readlink) RESOLVES(realpath) RESOLVES(__realpath_chk) RESOLVES(canonicalize_file_name)
AND_64(TESTS_AT, fstatat) TESTS_AT(statx) TESTS_AT(faccessat) TESTS_AT(readlinkat)
AND_64(OLD_TESTS, __xstat) AND_64(OLD_TESTS, __lxstat) AND_64(OLD_TESTS_AT, __fxstatat)

/* A function that has spoken to a server may have changed it, or depend on it. */
int drumline_has_connected;
static __thread int is_own_connection;

void drumline_expect_own_connection(void) { is_own_connection = 1; }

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

WRAP(connect, if (!is_own_connection) drumline_has_connected = 1; is_own_connection = 0;
     if ((int)CALL < 0 && errno == EINTR) result = connect_again(real, a, b, c))

/* A ring counts as having tested any path. Each event loop of libuv asks for one, but works without it. */
static int is_in_libuv(void *address) {
    Dl_info found;
    const char *file = dladdr(address, &found) && found.dli_fname ? found.dli_fname : "";
    return strstr(file, "/uvloop/") || strstr(file, "/libuv") || strstr(file, "/libtorch");
}

long syscall(long number, ...) {
    va_list given; /* As a named parameter, the last would be a part of the stack that callers do not give. */
    va_start(given, number);
    long a = va_arg(given, long), b = va_arg(given, long), c = va_arg(given, long);
    long d = va_arg(given, long), e = va_arg(given, long), f = va_arg(given, long);
    va_end(given);
    switch (number) {
#ifdef SYS_stat
    case SYS_stat: case SYS_lstat: case SYS_access: case SYS_readlink:
        TELL(AT_FDCWD, a, 0);
        break;
#endif
    case SYS_newfstatat: case SYS_statx: case SYS_faccessat: case SYS_readlinkat: case 439: /* faccessat2 */
        TELL(a, b, 0);
        break;
    case 425: /* io_uring_setup */
        if (is_in_libuv(__builtin_return_address(0))) return errno = ENOSYS, -1;
        break;
    default:
        return bare_call()(number, a, b, c, d, e, f);
    }
    long result;
    REPEAT((result = bare_call()(number, a, b, c, d, e, (long)TOLD)) < 0, 0);
    return overwrite(result, 0, 0, 0, 0, 0);
}

/* The filter asks about a worker's listings, but not about a child's. O_EXCL marks one. */
#define TELL_LISTING(folder, path) if (!python_end) drumline_tell(folder, (const char *)(path), O_EXCL)
#define SCANS(name) WRAP(name, TELL_LISTING(AT_FDCWD, a); REPEAT((int)CALL < 0, 0))
#define MATCHES(name) WRAP(name, TELL_LISTING(AT_FDCWD, a); TELL(AT_FDCWD, a, 0); UNDISTURBED)

WRAP(opendir, TELL_LISTING(AT_FDCWD, a); REPEAT(!CALL, 0))
WRAP(fdopendir, TELL_LISTING(a, "."); CALL)
AND_64(SCANS, scandir) AND_64(MATCHES, glob)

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
#define RUNS(name, environment) WRAP(name, KEEPING_LIBRARY(environment) CALL)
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
