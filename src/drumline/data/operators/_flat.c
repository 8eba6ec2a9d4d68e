/* Moves the values of flat columns into a shuffle's parcels, and out again. See flat_parcels.py. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define ITEMS(buffer, type) ((size_t)(buffer).len / sizeof(type))
#define INLINE_BYTES 12

/* An Arrow string view. A short text lies in the view itself, from `prefix` on. */
typedef struct { uint32_t length, prefix, buffer, offset; } View;

static PyObject *finish(int ok, Py_buffer *buffers, Py_ssize_t count) {
    while (count--) PyBuffer_Release(buffers + count);
    if (PyErr_Occurred()) return NULL;
    return ok ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "the buffers do not match");
}

static int fits(uint64_t start, uint64_t length, const Py_buffer *buffer) {
    return start <= (uint64_t)buffer->len && length <= buffer->len - start;
}

static inline int scatter_all(const Py_buffer *b, size_t width) {
    const Py_buffer out = b[3];
    const char *values = b[0].buf;
    const uint32_t *targets = b[1].buf;
    uint64_t *cursors = b[2].buf;
    size_t rows = ITEMS(b[1], uint32_t), buckets = ITEMS(b[2], uint64_t);
    for (size_t row = 0; row < rows; row++) {
        uint32_t target = targets[row];
        if (target >= buckets || !fits(cursors[target], width, &out)) return 0;
        char *to = (char *)out.buf + cursors[target];
        cursors[target] += width;
        __builtin_prefetch(to + 64, 1); /* There are too many buckets for the processor to follow each. */
        memcpy(to, values + row * width, width);
    }
    return 1;
}

static PyObject *scatter(PyObject *module, PyObject *args) {
    Py_buffer b[4];
    if (!PyArg_ParseTuple(args, "y*y*w*w*", b, b + 1, b + 2, b + 3)) return NULL;
    size_t rows = ITEMS(b[1], uint32_t), width = rows ? b[0].len / rows : 0;
    /* With a constant width, each copy is one instruction. */
    return finish(width == 8 ? scatter_all(b, 8) : width == 4 ? scatter_all(b, 4) : scatter_all(b, width), b, 4);
}

static int scatter_views(const Py_buffer *b, const Py_buffer *held, size_t held_count) {
    const Py_buffer out = b[4];
    const View *views = b[0].buf;
    const uint32_t *targets = b[1].buf;
    uint64_t *cursors = b[2].buf;
    const uint64_t *starts = b[3].buf;
    size_t rows = ITEMS(b[1], uint32_t), buckets = ITEMS(b[2], uint64_t);
    if (ITEMS(b[0], View) != rows || b[3].len != b[2].len) return 0;
    for (size_t row = 0; row < rows; row++) {
        uint32_t target = targets[row];
        View view = views[row];
        if (target >= buckets || !fits(cursors[target], 2 * sizeof(uint64_t), &out)) return 0;
        uint64_t *offsets = (uint64_t *)((char *)out.buf + cursors[target]), start = starts[target] + offsets[0];
        const char *text = (const char *)&views[row].prefix;
        if (view.length > INLINE_BYTES) {
            if (view.buffer >= held_count || !fits(view.offset, view.length, held + view.buffer)) return 0;
            text = (const char *)held[view.buffer].buf + view.offset;
        }
        if (!fits(start, view.length, &out)) return 0;
        cursors[target] += sizeof(uint64_t);
        offsets[1] = offsets[0] + view.length;
        __builtin_prefetch(offsets + 8, 1);
        __builtin_prefetch((char *)out.buf + start + 64, 1);
        memcpy((char *)out.buf + start, text, view.length);
    }
    return 1;
}

static PyObject *scatter_texts(PyObject *module, PyObject *args) {
    Py_buffer b[5];
    PyObject *list;
    if (!PyArg_ParseTuple(args, "y*O!y*w*y*w*", b, &PyList_Type, &list, b + 1, b + 2, b + 3, b + 4)) return NULL;
    Py_ssize_t count = PyList_Size(list), taken = 0;
    Py_buffer *held = PyMem_New(Py_buffer, count);
    if (!held) return PyErr_NoMemory(), finish(0, b, 5);
    while (taken < count && !PyObject_GetBuffer(PyList_GetItem(list, taken), held + taken, PyBUF_SIMPLE)) taken++;
    int ok = taken == count && scatter_views(b, held, count);
    while (taken--) PyBuffer_Release(held + taken);
    PyMem_Free(held);
    return finish(ok, b, 5);
}

static PyObject *join(PyObject *module, PyObject *args) {
    Py_buffer b[3], parcel;
    PyObject *list;
    if (!PyArg_ParseTuple(args, "O!y*y*w*", &PyList_Type, &list, b, b + 1, b + 2)) return NULL;
    const uint64_t *starts = b[0].buf, *lengths = b[1].buf;
    size_t count = PyList_Size(list), done = 0;
    int ok = ITEMS(b[0], uint64_t) == count && b[1].len == b[0].len;
    for (size_t at = 0; ok && at < count; done += lengths[at++]) {
        if (PyObject_GetBuffer(PyList_GetItem(list, at), &parcel, PyBUF_SIMPLE)) return finish(0, b, 3);
        if ((ok = fits(starts[at], lengths[at], &parcel) && fits(done, lengths[at], b + 2)))
            memcpy((char *)b[2].buf + done, (char *)parcel.buf + starts[at], lengths[at]);
        PyBuffer_Release(&parcel);
    }
    return finish(ok && done == (size_t)b[2].len, b, 3);
}

static PyMethodDef methods[] = {
    {"scatter", scatter, METH_VARARGS}, {"scatter_texts", scatter_texts, METH_VARARGS},
    {"join", join, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_flat", NULL, -1, methods};

PyMODINIT_FUNC PyInit__flat(void) { return PyModule_Create(&definition); }
