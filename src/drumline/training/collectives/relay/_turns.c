/* What a relay does in every call. The rules are in Python, and `_turns.pyi` has the contracts. See journal/relay-turns.md. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <sched.h>
#include <stdint.h>
#include <sys/eventfd.h>
#include <time.h>

#include "../_combine.h"

/* `HEADER` of frames.py. Only the fields in which one sum's parts differ have names. */
typedef struct __attribute__((packed)) {
    char before[17];
    uint64_t length, part_digest;
    char between[84];
    float turn_s;
} Header;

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

/* Adds the sibling to `own`, if that waits. Returns 1 and moves `name` to their parent's, or 0, or RAISED. */
static int join_once(int op, int dtype, PyObject *waiting, PyObject *joins, PyObject **name, char *own, Py_ssize_t size) {
    PyObject *join = PyDict_GetItem(joins, *name), *sibling = join ? PyTuple_GetItem(join, 0) : NULL;
    PyObject *other = sibling ? PyDict_GetItem(waiting, sibling) : NULL, *side = other ? PyTuple_GetItem(join, 2) : NULL;
    Py_buffer view;
    if (!side || PyObject_GetBuffer(other, &view, PyBUF_SIMPLE)) return PyErr_Occurred() ? RAISED : 0;
    int fits = view.len == size && size % (dtype == FLOAT32 ? 4 : 8) == 0;
    if (fits) combine(op, dtype, side == Py_True ? own : view.buf, side == Py_True ? view.buf : own, own, size);
    PyBuffer_Release(&view);
    if (!fits) return PyErr_SetString(PyExc_ValueError, "the parts differ in length"), RAISED;
    *name = PyTuple_GetItem(join, 1);
    return PyDict_DelItem(waiting, sibling) ? RAISED : 1;
}

/* The part is `size` bytes of `text`, from `start` on. The caller has checked that they lie within it. */
static int add(PyObject *adder, PyObject *names, PyObject *text, char *bytes, Py_ssize_t start, Py_ssize_t size) {
    int op, dtype, result = 0;
    PyObject *waiting, *joins;
    if (!PyArg_ParseTuple(adder, "iiO!O!", &op, &dtype, &PyDict_Type, &waiting, &PyDict_Type, &joins)) return RAISED;
    Py_ssize_t count = PyList_Size(names);
    if (count <= 0 || size % count) return PyErr_SetString(PyExc_ValueError, "a part does not fit its team"), RAISED;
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

static int call(PyObject *function) {
    PyObject *result = PyObject_CallNoArgs(Py_NewRef(function));
    Py_DECREF(function), Py_XDECREF(result);
    return result ? 0 : RAISED;
}

/* Returns the size of the frame that it took, or 0, or RAISED. */
static Py_ssize_t take(PyObject *usual, PyObject *sender, PyObject *text, const Py_buffer *view) {
    Header header, blank;
    if ((size_t)view->len < sizeof header) return 0;
    memcpy(&header, view->buf, sizeof header);
    if (header.length > view->len - sizeof header) return 0;
    blank = header, blank.length = blank.part_digest = 0, blank.turn_s = 0;
    PyObject *key = PyBytes_FromStringAndSize((char *)&blank, sizeof blank), *found = key ? PyDict_GetItem(usual, key) : NULL;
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
    {"ring", py_ring, METH_VARARGS}, {"add", py_add, METH_VARARGS}, {"take", py_take, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_turns", NULL, -1, methods};

PyMODINIT_FUNC PyInit__turns(void) { return PyModule_Create(&definition); }
