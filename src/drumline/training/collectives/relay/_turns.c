/* What a relay does in every call. The rules are in Python, and `_turns.pyi` has the contracts. See journal/relay-turns.md. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <sched.h>
#include <stdint.h>
#include <sys/eventfd.h>
#include <time.h>

#include "../_combine.h"

enum { STAMP_BYTES = 75, FORM_BYTES = 11, LINE = 128 };

typedef struct __attribute__((packed)) { /* As in frames.py. */
    uint8_t kind;
    int64_t call;
    uint8_t flags, op, dtype;
    uint16_t post, slices;
    uint8_t is_all_to_all;
    uint64_t length, part_digest, sum_digest;
    char stamp[STAMP_BYTES];
    uint8_t district;
    float turn_s;
} Header;

typedef struct __attribute__((packed)) { /* As in board.py. */
    int64_t call;
    char form[FORM_BYTES], stamp[STAMP_BYTES];
} Note;

enum { COUNT, TURNS_S, SAID_S, TIMES }; /* As `Sender.times` of hub.py. */
enum { RAISED = -1 };

static PyObject *py_ring(PyObject *module, PyObject *args) {
    int bell, sleeper, failed;
    if (!PyArg_ParseTuple(args, "ii", &bell, &sleeper)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    cpu_set_t own = {0};
    CPU_SET(sched_getcpu(), &own); /* It stays empty if the core is unknown, and Linux refuses that. */
    int is_moved = sleeper > 0 && !sched_setaffinity(sleeper, sizeof own, &own);
    if (!(failed = eventfd_write(bell, 1)) && is_moved) sched_yield();
    Py_END_ALLOW_THREADS
    return failed ? PyErr_SetFromErrno(PyExc_OSError) : Py_NewRef(Py_None);
}

static int refuse(const char *message) { return PyErr_SetString(PyExc_ValueError, message), RAISED; }

static int call(PyObject *function) {
    PyObject *result = PyObject_CallNoArgs(Py_NewRef(function));
    Py_DECREF(function), Py_XDECREF(result);
    return result ? 0 : RAISED;
}

/* Whether the text begins with a whole frame. */
static int read_header(const Py_buffer *text, Header *header) {
    if ((size_t)text->len < sizeof *header) return 0;
    memcpy(header, text->buf, sizeof *header);
    return header->length <= text->len - sizeof *header;
}

static PyObject *packed(const Header *header) { return PyBytes_FromStringAndSize((const char *)header, sizeof *header); }

/* A team's parts. */

/* One slice of the sum of each of the team's subtrees. */
static PyObject *add_up(const Header *header, PyObject *subtrees, const Py_buffer *slots, Py_ssize_t start) {
    Py_ssize_t count = PyList_Size(subtrees), size = count ? header->length / count : 0;
    if (header->length > INT32_MAX || (uint64_t)(size * count) != header->length || size % width_of(header->dtype) || start < 0)
        return PyErr_Format(PyExc_ValueError, "a part does not fit its team");
    PyObject *sums = PyByteArray_FromStringAndSize(NULL, header->length);
    for (Py_ssize_t index = 0, bytes; sums && index < count; index++) {
        char *steps;
        Py_buffer out = {.buf = PyByteArray_AsString(sums) + index * size, .len = size};
        if (PyBytes_AsStringAndSize(PyList_GetItem(subtrees, index), &steps, &bytes) ||
            combine_tree(header->op, header->dtype, (int64_t *)steps, bytes / sizeof(int64_t), slots, start, &out)) {
            refuse("a tree does not fit its vectors");
            Py_CLEAR(sums);
        }
    }
    PyObject *view = sums ? PyMemoryView_FromObject(sums) : NULL;
    Py_XDECREF(sums);
    return view;
}

static int note_digest(Header *header, PyObject *digest_of, PyObject *payload) {
    PyObject *digest = PyObject_CallFunctionObjArgs(digest_of, payload, NULL);
    header->part_digest = digest ? PyLong_AsUnsignedLongLong(digest) : 0;
    Py_XDECREF(digest);
    return PyErr_Occurred() ? RAISED : 0;
}

/* As `Wires.send` does. */
static int send_frame(PyObject *outlet, PyObject *relay, PyObject *frame, Py_ssize_t size) {
    PyObject *clear, *nudged, *send_rest;
    if (!PyArg_ParseTuple(outlet, "O!O!O", &PyDict_Type, &clear, &PyDict_Type, &nudged, &send_rest) ||
        (PyDict_GetItem(nudged, relay) && PyDict_DelItem(nudged, relay)))
        return RAISED;
    PyObject *write = PyDict_GetItem(clear, relay);
    PyObject *sent = write ? PyObject_CallFunctionObjArgs(write, frame, NULL) : PyLong_FromLong(0);
    PyObject *done = !sent || PyLong_AsSsize_t(sent) == size ? Py_XNewRef(sent)
                                                             : PyObject_CallFunctionObjArgs(send_rest, relay, frame, sent, NULL);
    Py_XDECREF(sent), Py_XDECREF(done);
    return done ? 0 : RAISED;
}

/* Whether every member's note has this call and form, and the first's stamp. */
static int are_alike(const Py_buffer *notes, int64_t call, const char *form, Py_ssize_t form_bytes, Note *first) {
    if (notes->len < LINE || notes->len % LINE || form_bytes != FORM_BYTES) return 0;
    memcpy(first, notes->buf, sizeof *first);
    for (Py_ssize_t at = LINE; at < notes->len; at += LINE)
        if (memcmp(first, (char *)notes->buf + at, sizeof *first)) return 0;
    return first->call == call && !memcmp(first->form, form, FORM_BYTES);
}

typedef struct { Py_buffer slots; PyObject *subtrees, *digest_of, *outlet, *frames, *payload; Header header; } Repeat;

/* A slice whose start is None has the payload of the one before. */
static int send_slice(Repeat *repeat, PyObject *slice) {
    Header last, *header = &repeat->header;
    const char *bytes;
    Py_ssize_t size;
    PyObject *start, *hubs;
    if (!PyArg_ParseTuple(slice, "y#OO!", &bytes, &size, &start, &PyList_Type, &hubs)) return RAISED;
    if (size != sizeof last || (start == Py_None && !repeat->payload)) return refuse("a pattern is malformed");
    memcpy(&last, bytes, sizeof last);
    last.call = header->call, last.sum_digest = header->sum_digest, last.turn_s = header->turn_s;
    last.part_digest = header->part_digest, memcpy(last.stamp, header->stamp, STAMP_BYTES);
    *header = last;
    if (start != Py_None) {
        Py_XDECREF(repeat->payload);
        repeat->payload = add_up(header, repeat->subtrees, &repeat->slots, PyLong_AsSsize_t(start));
        if (!repeat->payload || (repeat->digest_of != Py_None && note_digest(header, repeat->digest_of, repeat->payload)))
            return RAISED;
    }
    PyObject *frame = Py_BuildValue("NO", packed(header), repeat->payload);
    int failed = !frame || PyList_Append(repeat->frames, frame);
    for (Py_ssize_t at = 0; !failed && at < PyList_Size(hubs); at++)
        failed = send_frame(repeat->outlet, PyList_GetItem(hubs, at), frame, sizeof *header + header->length);
    Py_XDECREF(frame);
    return failed ? RAISED : 0;
}

static PyObject *py_repeat(PyObject *module, PyObject *args) {
    Repeat repeat = {0};
    Note first;
    Py_buffer notes;
    PyObject *slices;
    const char *form;
    Py_ssize_t form_bytes;
    long long call;
    unsigned long long previous;
    float turn_s;
    if (!PyArg_ParseTuple(args, "(y*y#y*O!O!O)O!LKf", &notes, &form, &form_bytes, &repeat.slots, &PyList_Type, &repeat.subtrees,
                          &PyList_Type, &slices, &repeat.digest_of, &PyTuple_Type, &repeat.outlet, &call, &previous, &turn_s))
        return NULL;
    if ((repeat.frames = PyList_New(0)) && are_alike(&notes, call, form, form_bytes, &first)) {
        repeat.header = (Header){.call = call, .sum_digest = previous, .turn_s = turn_s};
        memcpy(repeat.header.stamp, first.stamp, STAMP_BYTES);
        for (Py_ssize_t index = 0; repeat.frames && index < PyList_Size(slices); index++)
            if (send_slice(&repeat, PyList_GetItem(slices, index))) Py_CLEAR(repeat.frames);
    }
    Py_XDECREF(repeat.payload), PyBuffer_Release(&notes), PyBuffer_Release(&repeat.slots);
    return repeat.frames;
}

/* A team's answers. */

/* Returns the size of the frame that it took, or 0, or RAISED. */
static Py_ssize_t place(PyObject *expected, PyObject *placed, PyObject *relay, PyObject *text, const Py_buffer *view) {
    Header header;
    if (!PyDict_Size(expected) || !read_header(view, &header)) return 0;
    header.sum_digest = 0;
    PyObject *key = packed(&header), *found = key ? Py_XNewRef(PyDict_GetItem(expected, key)) : NULL, *deliver, *frame = NULL;
    Py_buffer room;
    Py_ssize_t size = key ? 0 : RAISED;
    if (found && !PyArg_ParseTuple(found, "w*O", &room, &deliver)) size = RAISED;
    else if (found) {
        if ((uint64_t)room.len == header.length) {
            memcpy(room.buf, (char *)view->buf + sizeof header, room.len);
            size = sizeof header + room.len;
            if (!(frame = Py_BuildValue("ON", relay, PySequence_GetSlice(text, 0, size))) || PyList_Append(placed, frame) ||
                PyDict_DelItem(expected, key) || (!PyDict_Size(expected) && call(deliver)))
                size = RAISED;
        }
        PyBuffer_Release(&room);
    }
    Py_XDECREF(key), Py_XDECREF(found), Py_XDECREF(frame);
    return size;
}

static PyObject *py_place(PyObject *module, PyObject *args) {
    PyObject *expected, *placed, *relay, *text;
    Py_buffer view;
    if (!PyArg_ParseTuple(args, "O!O!OO!", &PyDict_Type, &expected, &PyList_Type, &placed, &relay, &PyMemoryView_Type, &text) ||
        PyObject_GetBuffer(text, &view, PyBUF_SIMPLE))
        return NULL;
    Py_ssize_t size = place(expected, placed, relay, text, &view);
    PyBuffer_Release(&view);
    return size == RAISED ? NULL : PyLong_FromSsize_t(size);
}

/* A hub's parts. */

/* Adds the sibling to `own`, if that waits. Returns 1 and moves `name` to their parent's, or 0, or RAISED. */
static int join_once(int op, int dtype, PyObject *waiting, PyObject *joins, PyObject **name, char *own, Py_ssize_t size) {
    PyObject *join = PyDict_GetItem(joins, *name), *sibling = join ? PyTuple_GetItem(join, 0) : NULL;
    PyObject *other = sibling ? PyDict_GetItem(waiting, sibling) : NULL, *side = other ? PyTuple_GetItem(join, 2) : NULL;
    Py_buffer view;
    if (!side || PyObject_GetBuffer(other, &view, PyBUF_SIMPLE)) return PyErr_Occurred() ? RAISED : 0;
    int fits = view.len == size && size % width_of(dtype) == 0;
    if (fits) combine(op, dtype, side == Py_True ? own : view.buf, side == Py_True ? view.buf : own, own, size);
    PyBuffer_Release(&view);
    if (!fits) return refuse("the parts differ in length");
    *name = PyTuple_GetItem(join, 1);
    return PyDict_DelItem(waiting, sibling) ? RAISED : 1;
}

/* The part is `size` bytes of `text`, from `start` on. The caller has checked that they lie within it. */
static int add(PyObject *adder, PyObject *names, PyObject *text, char *bytes, Py_ssize_t start, Py_ssize_t size) {
    int op, dtype, result = 0;
    PyObject *waiting, *joins;
    if (!PyArg_ParseTuple(adder, "iiO!O!", &op, &dtype, &PyDict_Type, &waiting, &PyDict_Type, &joins)) return RAISED;
    Py_ssize_t count = PyList_Size(names);
    if (count <= 0 || size % count) return refuse("a part does not fit its team");
    for (Py_ssize_t index = 0, length = size / count; !result && index < count; index++, start += length) {
        PyObject *name = PyList_GetItem(names, index);
        while ((result = join_once(op, dtype, waiting, joins, &name, bytes + start, length)) > 0) {}
        PyObject *own = result ? NULL : PySequence_GetSlice(text, start, start + length);
        result = own ? PyDict_SetItem(waiting, name, own) : RAISED;
        Py_XDECREF(own);
    }
    return result;
}

static PyObject *py_add(PyObject *module, PyObject *args) {
    PyObject *adder, *names, *part;
    Py_buffer view;
    if (!PyArg_ParseTuple(args, "O!O!O!", &PyTuple_Type, &adder, &PyList_Type, &names, &PyMemoryView_Type, &part) ||
        PyObject_GetBuffer(part, &view, PyBUF_WRITABLE))
        return NULL;
    int failed = add(adder, names, part, view.buf, 0, view.len);
    PyBuffer_Release(&view);
    return failed ? NULL : Py_NewRef(Py_None);
}

static int note_times(PyObject *times, PyObject *answered_at, float said_s) {
    struct timespec now;
    Py_buffer view;
    if (PyObject_GetBuffer(times, &view, PyBUF_WRITABLE)) return RAISED;
    double *numbers = view.len == TIMES * sizeof(double) ? view.buf : NULL;
    if (numbers) numbers[SAID_S] = said_s;
    if (numbers && answered_at && !clock_gettime(CLOCK_MONOTONIC, &now))
        numbers[COUNT]++, numbers[TURNS_S] += now.tv_sec + now.tv_nsec * 1e-9 - PyFloat_AsDouble(answered_at);
    PyBuffer_Release(&view);
    return PyErr_Occurred() ? RAISED : 0;
}

/* Returns the size of the frame that it took, or 0, or RAISED. */
static Py_ssize_t take(PyObject *usual, PyObject *sender, PyObject *text, const Py_buffer *view) {
    Header header, blank;
    if (!read_header(view, &header)) return 0;
    blank = header, blank.length = blank.part_digest = 0, blank.turn_s = 0;
    PyObject *key = packed(&blank), *found = key ? PyDict_GetItem(usual, key) : NULL;
    Py_XDECREF(key);
    if (!found) return key ? 0 : RAISED;
    PyObject *adder, *digests, *answered_at, *call_before, *when_all_count, *team, *names, *times;
    Py_ssize_t teams;
    if (!PyArg_ParseTuple(found, "O!O!nO!OO", &PyTuple_Type, &adder, &PyDict_Type, &digests, &teams, &PyDict_Type,
                          &answered_at, &call_before, &when_all_count) ||
        !PyArg_ParseTuple(sender, "OO!O", &team, &PyList_Type, &names, &times))
        return RAISED;
    if (note_times(times, PyDict_GetItem(answered_at, call_before), header.turn_s)) return RAISED;
    if (!PyDict_GetItem(digests, team)) {
        PyObject *digest = PyLong_FromUnsignedLongLong(header.part_digest);
        int failed = !digest || PyDict_SetItem(digests, team, digest);
        Py_XDECREF(digest);
        if (failed || add(adder, names, text, view->buf, sizeof header, header.length)) return RAISED;
        if (PyDict_Size(digests) == teams && call(when_all_count)) return RAISED;
    }
    return sizeof header + header.length;
}

static PyObject *py_take(PyObject *module, PyObject *args) {
    PyObject *usual, *senders, *relay, *text, *sender;
    Py_buffer view;
    if (!PyArg_ParseTuple(args, "O!O!OO!", &PyDict_Type, &usual, &PyDict_Type, &senders, &relay, &PyMemoryView_Type, &text) ||
        PyObject_GetBuffer(text, &view, PyBUF_WRITABLE))
        return NULL;
    Py_ssize_t size = (sender = PyDict_GetItem(senders, relay)) ? take(usual, sender, text, &view) : 0;
    PyBuffer_Release(&view);
    return size == RAISED ? NULL : PyLong_FromSsize_t(size);
}

static PyMethodDef methods[] = {
    {"ring", py_ring, METH_VARARGS}, {"repeat", py_repeat, METH_VARARGS}, {"place", py_place, METH_VARARGS},
    {"add", py_add, METH_VARARGS},   {"take", py_take, METH_VARARGS},     {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_turns", NULL, -1, methods};

PyMODINIT_FUNC PyInit__turns(void) { return PyModule_Create(&definition); }
