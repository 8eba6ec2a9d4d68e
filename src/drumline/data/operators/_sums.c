/* Sums by group. See sums.py. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <math.h>
#include <stdint.h>

#define ITEMS(buffer, type) ((size_t)(buffer).len / sizeof(type))

static PyObject *finish(int ok, size_t result, Py_buffer *buffers, int count) {
    while (count--) PyBuffer_Release(buffers + count);
    return ok ? PyLong_FromSize_t(result) : PyErr_Format(PyExc_ValueError, "the buffers do not match");
}

static PyObject *number(PyObject *module, PyObject *args) {
    Py_buffer b[4];
    if (!PyArg_ParseTuple(args, "y*w*w*w*", b, b + 1, b + 2, b + 3)) return NULL;
    const uint32_t *firsts = b[0].buf;
    uint32_t *groups = b[1].buf, *leaders = b[2].buf, *lengths = b[3].buf;
    size_t count = 0, rows = ITEMS(b[0], uint32_t);
    int ok = b[1].len == b[0].len && b[2].len == b[0].len && b[3].len == b[0].len;
    for (size_t row = 0; ok && row < rows && (ok = firsts[row] <= row); row++) { /* Without a branch. */
        groups[row] = count, leaders[count] = row, lengths[count] = 0;
        lengths[groups[row] = groups[firsts[row]]]++;
        count += firsts[row] == row;
    }
    return finish(ok, count, b, 4);
}

/* Signed ones too. A sum wraps around, as in Polars. */
static PyObject *add_integers(PyObject *module, PyObject *args) {
    Py_buffer b[3];
    if (!PyArg_ParseTuple(args, "y*y*w*", b, b + 1, b + 2)) return NULL;
    const uint64_t *values = b[0].buf;
    const uint32_t *groups = b[1].buf;
    uint64_t *totals = b[2].buf;
    size_t rows = ITEMS(b[1], uint32_t), count = ITEMS(b[2], uint64_t);
    int ok = ITEMS(b[0], uint64_t) == rows;
    for (size_t row = 0; ok && row < rows && (ok = groups[row] < count); row++) totals[groups[row]] += values[row];
    return finish(ok, count, b, 3);
}

/* Kahan's summation, in the order of the rows. */
static PyObject *add_floats(PyObject *module, PyObject *args) {
    Py_buffer b[3];
    if (!PyArg_ParseTuple(args, "y*y*w*", b, b + 1, b + 2)) return NULL;
    const double *values = b[0].buf;
    const uint32_t *groups = b[1].buf;
    struct Total { double sum, error; } *totals = b[2].buf;
    size_t rows = ITEMS(b[1], uint32_t), count = ITEMS(b[2], struct Total);
    int ok = ITEMS(b[0], double) == rows;
    for (size_t row = 0; ok && row < rows && (ok = groups[row] < count); row++) {
        struct Total *total = totals + groups[row];
        double value = values[row] - total->error, sum = total->sum + value, error = (sum - total->sum) - value;
        total->sum = sum;
        if (isfinite(error)) total->error = error;
    }
    return finish(ok, count, b, 3);
}

static PyMethodDef methods[] = {
    {"number", number, METH_VARARGS}, {"add_integers", add_integers, METH_VARARGS},
    {"add_floats", add_floats, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_sums", NULL, -1, methods};

PyMODINIT_FUNC PyInit__sums(void) { return PyModule_Create(&definition); }
