/* Copies records, in a given order, into one array for each field. See journal/loader.md. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <string.h>

/* A record is in no cache, so several are asked for at once. */
#define RECORDS_AHEAD 16
#define CACHE_LINE 64

typedef struct { Py_ssize_t offset, width, start; } Field;

static void copy(const char *records, Py_ssize_t width, const Py_ssize_t *order, Py_ssize_t rows,
                 const Field *fields, Py_ssize_t count, char *out) {
    for (Py_ssize_t row = -RECORDS_AHEAD; row < rows; row++) {
        if (row + RECORDS_AHEAD < rows) {
            const char *coming = records + order[row + RECORDS_AHEAD] * width;
            __builtin_prefetch(coming), __builtin_prefetch(coming + width - 1);
            if (width > CACHE_LINE) __builtin_prefetch(coming + CACHE_LINE);
        }
        for (const Field *field = fields; row >= 0 && field < fields + count; field++) {
            const char *from = records + order[row] * width + field->offset;
            char *to = out + field->start + row * field->width;
            if (field->width == 4) memcpy(to, from, 4); /* With a constant length, this is no call. */
            else if (field->width == 8) memcpy(to, from, 8);
            else memcpy(to, from, field->width);
        }
    }
}

static PyObject *pick(PyObject *module, PyObject *args) {
    Py_buffer records, order, fields, out;
    Py_ssize_t width;
    if (!PyArg_ParseTuple(args, "y*ny*y*w*", &records, &width, &order, &fields, &out)) return NULL;
    Py_ssize_t rows = order.len / sizeof(Py_ssize_t), count = fields.len / sizeof(Field);
    int ok = width > 0;
    size_t stored = ok ? records.len / width : 0;
    for (Py_ssize_t row = 0; ok && row < rows; row++) ok = ((size_t *)order.buf)[row] < stored;
    for (const Field *field = fields.buf; ok && field < (Field *)fields.buf + count; field++)
        ok = (field->offset | field->width | field->start) >= 0 && field->offset + field->width <= width &&
             field->start + rows * field->width <= out.len;
    if (ok) copy(records.buf, width, order.buf, rows, fields.buf, count, out.buf);
    PyBuffer_Release(&records), PyBuffer_Release(&order), PyBuffer_Release(&fields), PyBuffer_Release(&out);
    return ok ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "a row or a field lies outside its buffer");
}

static PyMethodDef methods[] = {{"pick", pick, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pick", NULL, -1, methods};

PyMODINIT_FUNC PyInit__pick(void) { return PyModule_Create(&definition); }
