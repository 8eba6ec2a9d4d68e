/* The inner loop of the collectives: moves frames, and combines vectors. See journal/all-reduce.md.
 *
 * What to send where is decided in Python, and so is everything slow or rare. `_loop.pyi` has the contracts.
 */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <errno.h>
#include <poll.h>
#include <sched.h>
#include <stdint.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

#define MOST_STAMP_BYTES 255
enum { SUM, MIN, MAX };
enum { FLOAT32, FLOAT64, INT64 };

typedef struct { char *start; Py_ssize_t bytes; } Span; /* With no start, there is no frame either. */
typedef struct { const char *bytes; Py_ssize_t length; unsigned char flags; } Stamp;

/* Combining. A NaN wins, as in NumPy, and integers wrap. The vectors need not be aligned. */

#define EACH(type, expression) \
    _Pragma("GCC ivdep") /* `out` is one of the inputs, or apart from both. */ \
    for (Py_ssize_t at = 0; at < bytes; at += sizeof(type)) { \
        type a, b; \
        memcpy(&a, lower + at, sizeof a), memcpy(&b, upper + at, sizeof b); \
        a = (expression); \
        memcpy(out + at, &a, sizeof a); \
    }
#define COMBINE(type, sum_type) \
    if (op == SUM) { EACH(sum_type, a + b) } \
    else if (op == MIN) { EACH(type, a <= b || a != a ? a : b) } \
    else { EACH(type, a >= b || a != a ? a : b) }

static void combine(int op, int dtype, const char *lower, const char *upper, char *out, Py_ssize_t bytes) {
    if (dtype == FLOAT32) { COMBINE(float, float) }
    else if (dtype == FLOAT64) { COMBINE(double, double) }
    else { COMBINE(int64_t, uint64_t) }
}

/* Moving. */

typedef struct { struct iovec header, payload; } Rest; /* What is left of a frame. */
typedef enum { DONE, WAITING, FAILED, MISMATCHED } Outcome;

static size_t left(const Rest *rest) { return rest->header.iov_len + rest->payload.iov_len; }

typedef struct { PyObject *move; int fd; double spin_s; } Wire;

/* Calls `Cipher.move`. An exception is left set. */
static ssize_t move_encrypted(const Wire *wire, const struct iovec *parts, int sending) {
    PyGILState_STATE lock = PyGILState_Ensure();
    int access = sending ? PyBUF_READ : PyBUF_WRITE;
    PyObject *moved = PyObject_CallFunction(wire->move, "ii(NN)", wire->fd, sending,
                                            PyMemoryView_FromMemory(parts[0].iov_base, parts[0].iov_len, access),
                                            PyMemoryView_FromMemory(parts[1].iov_base, parts[1].iov_len, access));
    ssize_t count = moved ? PyLong_AsSsize_t(moved) : -EINTR;
    Py_XDECREF(moved);
    PyGILState_Release(lock);
    return count < 0 ? (errno = -count, -1) : count;
}

static ssize_t move(const Wire *wire, Rest *rest, int sending) {
    struct iovec parts[] = {rest->header, rest->payload};
    struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2};
    ssize_t count = wire->move ? move_encrypted(wire, parts, sending)
                    : sending  ? sendmsg(wire->fd, &message, MSG_NOSIGNAL)
                               : recvmsg(wire->fd, &message, 0);
    if (count > 0) {
        size_t first = (size_t)count < parts[0].iov_len ? (size_t)count : parts[0].iov_len;
        rest->header = (struct iovec){(char *)parts[0].iov_base + first, parts[0].iov_len - first};
        rest->payload = (struct iovec){(char *)parts[1].iov_base + count - first, parts[1].iov_len - (count - first)};
    }
    return count;
}

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static short wanted_events(const Rest *out, const Rest *in) {
    return (left(out) ? POLLOUT : 0) | (left(in) ? POLLIN : 0);
}

/* Goes on until both frames are whole, or nothing has moved for `spin_s`. Runs without the GIL. */
static Outcome advance(const Wire *wire, Rest *out, Rest *in, const Stamp *stamp, const char *header) {
    struct pollfd watched = {.fd = wire->fd, .revents = POLLOUT};
    if (wire->fd < 0) return errno = EBADF, FAILED;
    for (;;) {
        if (left(out) && watched.revents != POLLIN && move(wire, out, 1) < 0 && errno != EAGAIN) return FAILED;
        if (left(in) && watched.revents != POLLOUT) {
            ssize_t count = move(wire, in, 0);
            if (!count) errno = ECONNRESET;
            if (count <= 0 && errno != EAGAIN) return FAILED;
            /* As soon as the header is in: a mismatched payload may never be complete. */
            if (!in->header.iov_len && memcmp(header, stamp->bytes, stamp->length)) return MISMATCHED;
        }
        if (!(watched.events = wanted_events(out, in))) return DONE;
        for (double deadline = now_s() + wire->spin_s; poll(&watched, 1, 0) <= 0; sched_yield())
            if (now_s() >= deadline) return WAITING;
    }
}

static PyObject *FD, *SPIN_S, *MOVE;

static int exchange(PyObject *link, Stamp *stamp, Span outgoing, Span incoming) {
    char ours[MOST_STAMP_BYTES + 1], theirs[MOST_STAMP_BYTES + 1];
    size_t length = stamp->length;
    memcpy(ours, stamp->bytes, length);
    ours[length] = stamp->flags;
    theirs[length] = 0;
    Rest out = {{ours, outgoing.start ? length + 1 : 0}, {outgoing.start, outgoing.bytes}};
    Rest in = {{theirs, incoming.start ? length + 1 : 0}, {incoming.start, incoming.bytes}};

    Wire wire = {0};
    PyObject *fd_object = PyObject_GetAttr(link, FD), *spin = fd_object ? PyObject_GetAttr(link, SPIN_S) : NULL;
    PyObject *mover = spin ? PyObject_GetAttr(link, MOVE) : NULL;
    if (mover) wire = (Wire){mover == Py_None ? NULL : mover, PyLong_AsLong(fd_object), PyFloat_AsDouble(spin)};
    Py_XDECREF(fd_object);
    Py_XDECREF(spin);
    while (!PyErr_Occurred()) {
        PyThreadState *thread = PyEval_SaveThread();
        Outcome outcome = advance(&wire, &out, &in, stamp, theirs);
        int code = errno;
        PyEval_RestoreThread(thread);
        if (PyErr_Occurred()) break;
        if (outcome == DONE) {
            stamp->flags |= theirs[length];
            break;
        }
        if (outcome == WAITING) Py_XDECREF(PyObject_CallMethod(link, "wait", "i", wanted_events(&out, &in)));
        else if (outcome == FAILED) Py_XDECREF(PyObject_CallMethod(link, "fail", "i", code));
        else Py_XDECREF(PyObject_CallMethod(link, "refuse", "y#y#", ours, stamp->length, theirs, stamp->length));
    }
    Py_XDECREF(mover);
    return PyErr_Occurred() ? -1 : 0;
}

/* The module. */

static int to_stamp(PyObject *bytes, Stamp *stamp) {
    if (PyBytes_AsStringAndSize(bytes, (char **)&stamp->bytes, &stamp->length)) return 0;
    return stamp->length <= MOST_STAMP_BYTES || PyErr_Format(PyExc_ValueError, "the stamp is too long");
}

static int to_buffer(PyObject *object, Py_buffer *view, int flags, Span *span) {
    if (object == Py_None) return 1;
    if (PyObject_GetBuffer(object, view, flags)) return 0;
    *span = (Span){view->len ? view->buf : "", view->len};
    return 1;
}

static int to_part(Py_buffer *whole, Py_ssize_t start, Py_ssize_t bytes, Span *span) {
    if (start < 0) return *span = (Span){NULL, 0}, 1;
    *span = (Span){whole->len ? (char *)whole->buf + start : "", bytes};
    return (bytes >= 0 && bytes <= whole->len - start) || PyErr_Format(PyExc_ValueError, "a step leaves its vector");
}

static PyObject *py_exchange(PyObject *module, PyObject *args) {
    PyObject *link, *to_send, *to_fill;
    Py_buffer sent = {0}, filled = {0};
    Span outgoing = {0}, incoming = {0};
    Stamp stamp;
    int ok = PyArg_ParseTuple(args, "OO&bOO", &link, to_stamp, &stamp, &stamp.flags, &to_send, &to_fill) &&
             to_buffer(to_send, &sent, PyBUF_SIMPLE, &outgoing) &&
             to_buffer(to_fill, &filled, PyBUF_WRITABLE, &incoming) && !exchange(link, &stamp, outgoing, incoming);
    PyBuffer_Release(&sent);
    PyBuffer_Release(&filled);
    return ok ? PyLong_FromLong(stamp.flags) : NULL;
}

static PyObject *py_combine(PyObject *module, PyObject *args) {
    int op, dtype;
    Py_buffer lower, upper, out;
    if (!PyArg_ParseTuple(args, "(ii)y*y*w*", &op, &dtype, &lower, &upper, &out)) return NULL;
    int ok = lower.len == out.len && upper.len == out.len;
    if (ok) combine(op, dtype, lower.buf, upper.buf, out.buf, out.len);
    PyBuffer_Release(&lower), PyBuffer_Release(&upper), PyBuffer_Release(&out);
    return ok ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "the vectors differ in length");
}

static PyObject *py_reduce(PyObject *module, PyObject *args) {
    PyObject *steps, *link;
    int op, dtype, ok = 1, order;
    Py_buffer source, target, scratch, *latest = &source;
    Stamp stamp;
    if (!PyArg_ParseTuple(args, "O!O&b(ii)y*w*w*", &PyTuple_Type, &steps, to_stamp, &stamp, &stamp.flags, &op,
                          &dtype, &source, &target, &scratch))
        return NULL;
    for (Py_ssize_t index = 0; ok && index < PyTuple_Size(steps); index++) {
        Py_ssize_t send_at, send_bytes, receive_at, bytes;
        Span outgoing, mine, theirs, result;
        ok = PyArg_ParseTuple(PyTuple_GetItem(steps, index), "Onnnni", &link, &send_at, &send_bytes, &receive_at,
                              &bytes, &order) &&
             to_part(latest, send_at, send_bytes, &outgoing) && to_part(latest, receive_at, bytes, &mine) &&
             to_part(&target, receive_at, bytes, &result) && to_part(&scratch, 0, bytes, &theirs) &&
             !exchange(link, &stamp, outgoing, order ? theirs : result);
        if (ok && order) {
            if (order > 0) combine(op, dtype, mine.start, theirs.start, result.start, result.bytes);
            else combine(op, dtype, theirs.start, mine.start, result.start, result.bytes);
            latest = &target;
        }
    }
    PyBuffer_Release(&source), PyBuffer_Release(&target), PyBuffer_Release(&scratch);
    return ok ? PyLong_FromLong(stamp.flags) : NULL;
}

static PyMethodDef methods[] = {
    {"exchange", py_exchange, METH_VARARGS}, {"combine", py_combine, METH_VARARGS},
    {"reduce", py_reduce, METH_VARARGS}, {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_loop", NULL, -1, methods};

PyMODINIT_FUNC PyInit__loop(void) {
    FD = PyUnicode_InternFromString("fd");
    SPIN_S = PyUnicode_InternFromString("spin_s");
    MOVE = PyUnicode_InternFromString("move");
    return FD && SPIN_S && MOVE ? PyModule_Create(&definition) : NULL;
}
