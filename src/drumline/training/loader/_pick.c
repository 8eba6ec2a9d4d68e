/* Copies records, in a given order, into one array for each field. See journal/loader.md. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <string.h>

/* So many rows are copied field by field, so that each line of the output is written whole. Meanwhile the next
   are asked for, since a record is in no cache. */
#define TILE 16
#define CACHE_LINE 64

typedef struct { Py_ssize_t offset, width, start; } Field;

static inline void ask_for(const char *start, Py_ssize_t size) {
    for (Py_ssize_t at = 0; at < size; at += CACHE_LINE) __builtin_prefetch(start + at, 0, 2);
    __builtin_prefetch(start + size - 1, 0, 2);
}

/* With a constant width, `memcpy` is no call. */
#define COPY_TILE(width) \
    for (Py_ssize_t row = 0; row < height; row++) memcpy(to + row * (width), tile[row] + field.offset, width); \
    break

static void copy(const char *records, Py_ssize_t width, const Py_ssize_t *order, Py_ssize_t rows,
                 const Field *fields, Py_ssize_t count, char *out, Py_ssize_t filled) {
    for (Py_ssize_t first = 0, asked = 0; first < rows; first += TILE) {
        for (; asked < rows && asked < first + 3 * TILE; asked++) ask_for(records + order[asked] * width, width);
        const char *tile[TILE];
        Py_ssize_t height = Py_MIN(TILE, rows - first);
        for (Py_ssize_t row = 0; row < height; row++) tile[row] = records + order[first + row] * width;
        for (Py_ssize_t number = 0; number < count; number++) {
            const Field field = fields[number];
            char *to = out + field.start + (filled + first) * field.width;
            __builtin_prefetch(to + 2 * TILE * field.width, 1, 2);
            switch (field.width) {
                case 1: COPY_TILE(1);
                case 2: COPY_TILE(2);
                case 4: COPY_TILE(4);
                case 8: COPY_TILE(8);
                case 32: COPY_TILE(32);
                case 64: COPY_TILE(64);
                default: COPY_TILE(field.width);
            }
        }
    }
}

static PyObject *pick(PyObject *module, PyObject *args) {
    Py_buffer records, order, fields, out;
    Py_ssize_t width, filled;
    if (!PyArg_ParseTuple(args, "y*ny*y*w*n", &records, &width, &order, &fields, &out, &filled)) return NULL;
    Py_ssize_t rows = order.len / sizeof(Py_ssize_t), count = fields.len / sizeof(Field);
    int ok = width > 0 && filled >= 0;
    size_t stored = ok ? records.len / width : 0;
    for (Py_ssize_t row = 0; ok && row < rows; row++) ok = ((size_t *)order.buf)[row] < stored;
    for (const Field *field = fields.buf; ok && field < (Field *)fields.buf + count; field++)
        ok = (field->offset | field->width | field->start) >= 0 && field->offset + field->width <= width &&
             field->start + (filled + rows) * field->width <= out.len;
    if (ok) copy(records.buf, width, order.buf, rows, fields.buf, count, out.buf, filled);
    PyBuffer_Release(&records), PyBuffer_Release(&order), PyBuffer_Release(&fields), PyBuffer_Release(&out);
    return ok ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "a row or a field lies outside its buffer");
}

static PyObject *join(PyObject *module, PyObject *args) {
    Py_buffer heap, start_bytes, offset_bytes, out;
    if (!PyArg_ParseTuple(args, "y*y*y*w*", &heap, &start_bytes, &offset_bytes, &out)) return NULL;
    const int64_t *starts = start_bytes.buf, *offsets = offset_bytes.buf;
    const char *from = heap.buf;
    Py_ssize_t rows = start_bytes.len / 8;
    int ok = offset_bytes.len == 8 * (rows + 1) && offsets[0] >= 0 && offsets[rows] <= out.len;
    for (Py_ssize_t row = 0; ok && row < rows; row++)
        ok = offsets[row] <= offsets[row + 1] && starts[row] >= 0 && starts[row] <= heap.len - (offsets[row + 1] - offsets[row]);
    for (Py_ssize_t row = 0; ok && row < rows; row++) {
        if (row + TILE < rows) ask_for(from + starts[row + TILE], 2 * CACHE_LINE);
        memcpy((char *)out.buf + offsets[row], from + starts[row], offsets[row + 1] - offsets[row]);
    }
    PyBuffer_Release(&heap), PyBuffer_Release(&start_bytes), PyBuffer_Release(&offset_bytes), PyBuffer_Release(&out);
    return ok ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "a value lies outside its buffer");
}

static PyMethodDef methods[] = {{"pick", pick, METH_VARARGS}, {"join", join, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pick", NULL, -1, methods};

PyMODINIT_FUNC PyInit__pick(void) { return PyModule_Create(&definition); }
