/* The inner loop of the collectives: moves frames, and combines vectors. See journal/all-reduce.md.
 *
 * What to send where is decided in Python, and so is everything slow or rare. `_loop.pyi` has the contracts.
 */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <errno.h>
#include <limits.h>
#include <linux/futex.h>
#include <poll.h>
#include <sched.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "_combine.h"

enum { MOST_STAMP_BYTES = 127, NOTE_BYTES = 128, MOST_PARTS_AT_ONCE = 64, HEALTH_CHECK_MS = 250 };

/* A call's state. Functions that return an int give 0, or -1 with a Python exception set. */

enum { SEND, RECEIVE, PAYLOAD, WAIT, COMBINE, COPY, MEET }; /* As in schedule.py. */
enum { BUFFERS = 4, SPANS = 3 };

typedef struct { int64_t buffer, start, size; } Span;
typedef struct { int64_t code, argument; Span spans[SPANS]; } Instruction;

typedef struct {
    PyObject *link, *move;
    int fd;
} Wire;

typedef struct {
    Wire *wire;
    int sending;
    struct iovec *parts, *end; /* What is left to move. The header comes first. */
    struct iovec *payload;
    char header[MOST_STAMP_BYTES + 1]; /* The stamp, and then the flags. */
} Frame;

typedef struct {
    const char *stamp;
    Py_ssize_t stamp_bytes;
    unsigned char flags;
    int op, dtype;
    double spin_s;
    Py_buffer buffers[BUFFERS];
    Wire *wires;
    /* These have room for one entry for each instruction. */
    Frame *frames, **pending;
    struct iovec *parts;
    struct pollfd *watched;
    PyThreadState *thread; /* Saved while the GIL is released. */
} Call;

/* Evaluates an expression that gives a new reference or NULL, with the GIL. */
#define IN_PYTHON(call, expression) \
    ({ \
        PyEval_RestoreThread((call)->thread); \
        PyObject *result = (expression); \
        Py_XDECREF(result); \
        (call)->thread = PyEval_SaveThread(); \
        result ? 0 : -1; \
    })

/* Moving. */

enum { RAISED = -100000 };

/* Calls `Cipher.move`. */
static ssize_t move_encrypted(Call *call, const Frame *frame, int count) {
    PyEval_RestoreThread(call->thread);
    PyObject *views = PyTuple_New(count);
    for (int at = 0; views && at < count; at++) {
        struct iovec part = frame->parts[at];
        PyObject *view = PyMemoryView_FromMemory(part.iov_base, part.iov_len, frame->sending ? PyBUF_READ : PyBUF_WRITE);
        if (!view || PyTuple_SetItem(views, at, view)) Py_CLEAR(views);
    }
    PyObject *moved = views ? PyObject_CallFunction(frame->wire->move, "iiN", frame->wire->fd, frame->sending, views) : NULL;
    ssize_t result = moved ? PyLong_AsSsize_t(moved) : RAISED;
    Py_XDECREF(moved);
    call->thread = PyEval_SaveThread();
    return result;
}

/* Returns how many bytes moved, or minus an error's number, or RAISED. */
static ssize_t move(Call *call, const Frame *frame) {
    int count = frame->end - frame->parts < MOST_PARTS_AT_ONCE ? frame->end - frame->parts : MOST_PARTS_AT_ONCE;
    if (frame->wire->move) return move_encrypted(call, frame, count);
    struct msghdr message = {.msg_iov = frame->parts, .msg_iovlen = count};
    ssize_t moved = frame->sending ? sendmsg(frame->wire->fd, &message, MSG_NOSIGNAL) : recvmsg(frame->wire->fd, &message, 0);
    return moved < 0 ? -errno : moved;
}

static int is_whole(const Frame *frame) { return frame->parts == frame->end; }

static void skip(Frame *frame, size_t count) {
    for (; !is_whole(frame) && count >= frame->parts->iov_len; frame->parts++) count -= frame->parts->iov_len;
    if (count) *frame->parts = (struct iovec){(char *)frame->parts->iov_base + count, frame->parts->iov_len - count};
}

/* Moves the frame until it is whole or would block. The cipher can hold bytes that `poll` does not see. */
static int advance(Call *call, Frame *frame) {
    PyObject *link = frame->wire->link;
    while (!is_whole(frame)) {
        ssize_t moved = move(call, frame);
        if (moved == -EAGAIN) return 0;
        if (moved == RAISED) return -1;
        if (moved <= 0) return IN_PYTHON(call, PyObject_CallMethod(link, "fail", "i", moved ? (int)-moved : ECONNRESET));
        skip(frame, moved);
        /* As soon as the header is in: a mismatched payload may never be complete. */
        if (frame->parts >= frame->payload && memcmp(frame->header, call->stamp, call->stamp_bytes))
            return IN_PYTHON(call, PyObject_CallMethod(link, "refuse", "y#y#", call->stamp, call->stamp_bytes,
                                                       frame->header, call->stamp_bytes));
    }
    if (!frame->sending) call->flags |= frame->header[call->stamp_bytes];
    return 0;
}

/* Waiting. */

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

/* Returns once one of the first `count` pending frames can move. */
static int await_any(Call *call, int count) {
    for (double deadline = now_s() + call->spin_s; now_s() < deadline; sched_yield())
        if (poll(call->watched, count, 0) > 0) return 0;
    while (poll(call->watched, count, HEALTH_CHECK_MS) <= 0)
        for (int at = 0; at < count; at++) /* Python's signal handlers run in these calls too. */
            if (IN_PYTHON(call, PyObject_CallMethod(call->pending[at]->wire->link, "check_health", NULL))) return -1;
    return 0;
}

static int move_frames(Call *call, int count) {
    Frame **pending = call->pending;
    for (int at = 0; at < count; at++) pending[at] = &call->frames[at];
    for (int at = 0; at < count; at++)
        if (pending[at]->sending && advance(call, pending[at])) return -1;
    for (;;) {
        int left = 0;
        for (int at = 0; at < count; at++) {
            if (is_whole(pending[at])) continue;
            call->watched[left] = (struct pollfd){pending[at]->wire->fd, pending[at]->sending ? POLLOUT : POLLIN};
            pending[left++] = pending[at];
        }
        if (!(count = left)) return 0;
        if (await_any(call, count)) return -1;
        for (int at = 0; at < count; at++)
            if (call->watched[at].revents && advance(call, pending[at])) return -1;
    }
}

/* As `Schedule.meet` has it. Nobody is two meetings ahead, so two notes each are enough. */
static int meet(Call *call, PyObject *circle, char *notes, size_t size, char *own) {
    int64_t *arrivals = (int64_t *)notes, ranks = size / NOTE_BYTES / 2, seen;
    uint32_t *futex = (uint32_t *)arrivals + (__BYTE_ORDER__ == __ORDER_BIG_ENDIAN__);
    int64_t number = __atomic_load_n(arrivals, __ATOMIC_SEQ_CST) / ranks, awaited = (number + 1) * ranks;
    size_t turn = number % 2 * NOTE_BYTES;
    memcpy(own + turn, call->stamp, call->stamp_bytes);
    own[turn + call->stamp_bytes] = call->flags;
    if (__atomic_add_fetch(arrivals, 1, __ATOMIC_SEQ_CST) == awaited) syscall(SYS_futex, futex, FUTEX_WAKE, INT_MAX, 0, 0, 0);
    struct timespec check = {0, HEALTH_CHECK_MS * 1000000L};
    for (double deadline = now_s() + call->spin_s; (seen = __atomic_load_n(arrivals, __ATOMIC_SEQ_CST)) < awaited;)
        if (now_s() < deadline) sched_yield();
        else if (syscall(SYS_futex, futex, FUTEX_WAIT, (uint32_t)seen, &check, 0, 0) && errno != EAGAIN &&
                 IN_PYTHON(call, PyObject_CallMethod(circle, "check_health", "L", (long long)awaited)))
            return -1;
    for (int place = 0; place < ranks; place++) {
        const char *note = notes + (1 + 2 * place) * NOTE_BYTES + turn;
        if (memcmp(note, call->stamp, call->stamp_bytes))
            return IN_PYTHON(call, PyObject_CallMethod(circle, "refuse", "iy#y#", place, call->stamp, call->stamp_bytes,
                                                       note, call->stamp_bytes));
        call->flags |= note[call->stamp_bytes];
    }
    return 0;
}

/* Carrying out a schedule. */

static char *address_of(const Call *call, Span span) {
    return span.size ? (char *)call->buffers[span.buffer].buf + span.start : "";
}

static int carry_out(Call *call, const Instruction *next, const Instruction *end) {
    Frame *frame = call->frames; /* The next that is free, and likewise the part. */
    struct iovec *part = call->parts;
    for (; next < end; next++) {
        char *first = address_of(call, next->spans[0]), *second = address_of(call, next->spans[1]);
        size_t size = next->spans[0].size;
        if (next->code == SEND || next->code == RECEIVE) {
            *frame = (Frame){&call->wires[next->argument], next->code == SEND, part, part + 1, part + 1};
            if (frame->sending) memcpy(frame->header, call->stamp, call->stamp_bytes);
            frame->header[call->stamp_bytes] = call->flags;
            *part++ = (struct iovec){frame++->header, call->stamp_bytes + 1};
        } else if (next->code == PAYLOAD) {
            *part++ = (struct iovec){first, size};
            frame[-1].end = part;
        } else if (next->code == WAIT) {
            if (move_frames(call, frame - call->frames)) return -1;
            frame = call->frames, part = call->parts;
        } else if (next->code == COMBINE) {
            combine(call->op, call->dtype, second, address_of(call, next->spans[2]), first, size);
        } else if (next->code == MEET) {
            if (meet(call, call->wires[next->argument].link, first, size, second)) return -1;
        } else {
            memcpy(first, second, size);
        }
    }
    return 0;
}

/* The module. */

/* A mistake in a schedule must not become a write outside a buffer. */
static int check(const Call *call, const Instruction *next, const Instruction *end, Py_ssize_t links) {
    int ok = call->stamp_bytes <= MOST_STAMP_BYTES;
    for (int has_frame = 0; ok && next < end; next++) {
        int is_frame = next->code == SEND || next->code == RECEIVE;
        int sized = next->code == COMBINE ? 3 : next->code == COPY ? 2 : 1;
        ok = (uint64_t)next->code <= MEET &&
             (next->code != MEET || (next->spans[0].size >= 3 * NOTE_BYTES && next->spans[0].size / NOTE_BYTES % 2 &&
                                     next->spans[1].size == 2 * NOTE_BYTES)) &&
             (is_frame || next->code == MEET ? (uint64_t)next->argument < (uint64_t)links : next->code != PAYLOAD || has_frame);
        has_frame = is_frame || next->code == PAYLOAD;
        for (const Span *span = next->spans; ok && span < next->spans + SPANS; span++)
            ok = (uint64_t)span->buffer < BUFFERS && span->start >= 0 && span->size >= 0 &&
                 span->size <= call->buffers[span->buffer].len - span->start &&
                 (span >= next->spans + sized || span->size == next->spans[0].size);
    }
    return ok ? 0 : (PyErr_SetString(PyExc_ValueError, "a schedule does not fit its buffers or links"), -1);
}

static PyObject *FD, *MOVE;

/* The link keeps `move` alive. */
static int to_wire(PyObject *link, Wire *wire) {
    PyObject *fd = PyObject_GetAttr(link, FD), *move = fd ? PyObject_GetAttr(link, MOVE) : NULL;
    if (move) *wire = (Wire){link, move == Py_None ? NULL : move, PyLong_AsLong(fd)};
    Py_XDECREF(fd), Py_XDECREF(move);
    if (!PyErr_Occurred() && wire->fd < 0) Py_XDECREF(PyObject_CallMethod(link, "fail", "i", EBADF));
    return PyErr_Occurred() ? -1 : 0;
}

static int run(Call *call, PyObject *links, const Instruction *first, Py_ssize_t count) {
    Py_ssize_t wires = PyTuple_Size(links);
    if (check(call, first, first + count, wires)) return -1;
    call->wires = PyMem_New(Wire, wires), call->frames = PyMem_New(Frame, count), call->pending = PyMem_New(Frame *, count);
    call->parts = PyMem_New(struct iovec, count), call->watched = PyMem_New(struct pollfd, count);
    int failed = !(call->wires && call->frames && call->pending && call->parts && call->watched) && !PyErr_NoMemory();
    for (Py_ssize_t at = 0; !failed && at < wires; at++) failed = to_wire(PyTuple_GetItem(links, at), &call->wires[at]);
    if (!failed) {
        call->thread = PyEval_SaveThread();
        failed = carry_out(call, first, first + count);
        PyEval_RestoreThread(call->thread);
    }
    PyMem_Free(call->wires), PyMem_Free(call->frames), PyMem_Free(call->pending);
    PyMem_Free(call->parts), PyMem_Free(call->watched);
    return failed ? -1 : 0;
}

static PyObject *py_run(PyObject *module, PyObject *args) {
    Call call = {0};
    Py_buffer *buffers = call.buffers;
    PyObject *links;
    const char *instructions;
    Py_ssize_t bytes;
    if (!PyArg_ParseTuple(args, "y#O!y#b(ii)(y*w*w*w*)d", &instructions, &bytes, &PyTuple_Type, &links, &call.stamp,
                          &call.stamp_bytes, &call.flags, &call.op, &call.dtype, buffers, buffers + 1, buffers + 2,
                          buffers + 3, &call.spin_s))
        return NULL;
    int failed = run(&call, links, (const Instruction *)instructions, bytes / sizeof(Instruction));
    for (int at = 0; at < BUFFERS; at++) PyBuffer_Release(&buffers[at]);
    return failed ? NULL : PyLong_FromLong(call.flags);
}

static PyObject *py_combine_tree(PyObject *module, PyObject *args) {
    Py_buffer steps, vectors, out;
    Py_ssize_t start;
    int op, dtype;
    if (!PyArg_ParseTuple(args, "(ii)y*y*nw*", &op, &dtype, &steps, &vectors, &start, &out)) return NULL;
    int ok = start >= 0 && start <= vectors.len && out.len % width_of(dtype) == 0 &&
             !combine_tree(op, dtype, steps.buf, steps.len / sizeof(int64_t), &vectors, start, &out);
    PyBuffer_Release(&steps), PyBuffer_Release(&vectors), PyBuffer_Release(&out);
    return ok ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "a tree does not fit its vectors");
}

static PyMethodDef methods[] = {{"run", py_run, METH_VARARGS}, {"combine_tree", py_combine_tree, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_loop", NULL, -1, methods};

PyMODINIT_FUNC PyInit__loop(void) {
    FD = PyUnicode_InternFromString("fd");
    MOVE = PyUnicode_InternFromString("move");
    return FD && MOVE ? PyModule_Create(&definition) : NULL;
}
