/* Takes a batch's pieces, and adds their results in order as they end. `_pieces.pyi` has the contracts.
 *
 * It runs between pieces, with cold caches, where each further line of Python is dear. See journal/piece-loop.md.
 */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <stdatomic.h>

#include "_combine.h"

enum { MOST_PIECES = 16, NOTE_BYTES = 128, IS_ADDING = 1 << MOST_PIECES };

typedef struct {
    _Atomic uint64_t taken; /* Their number in the lowest byte, and above it the shelf's key. */
    _Atomic uint64_t ended; /* A bit for each piece, and one while some process adds. */
    _Atomic uint64_t added;
} Tally;

typedef struct {
    uint64_t bytes, dtype;
    char call[NOTE_BYTES - 16];
} Note;

/* One process adds at a time, and goes on while the next piece has ended. No other waits for it. */
static int finish(Tally *tally, const Note *notes, char *cells, size_t stride, uint64_t number, uint64_t count,
                  const Py_buffer *result, int fills_cell) {
    int is_next = tally->added == number && !(atomic_fetch_or(&tally->ended, IS_ADDING) & IS_ADDING);
    if (fills_cell || !is_next) memcpy(cells + number * stride, result->buf, result->len);
    if (atomic_fetch_or(&tally->ended, 1 << number | IS_ADDING) & IS_ADDING && !is_next) return 0;
    char *sum = cells + MOST_PIECES * stride;
    for (uint64_t ended = tally->ended, next = tally->added;;) {
        for (; next < count && ended >> next & 1; tally->added = ++next) {
            const char *piece = next == number ? result->buf : cells + next * stride;
            size_t bytes = next == number ? (size_t)result->len : notes[next].bytes;
            if (bytes > stride) continue;
            next ? combine(SUM, notes[next].dtype, sum, piece, sum, bytes) : (void)memcpy(sum, piece, bytes);
        }
        if (next == count) return 1;
        if (atomic_compare_exchange_strong(&tally->ended, &ended, ended & ~IS_ADDING)) return 0;
    }
}

static PyObject *py_finish(PyObject *module, PyObject *args) {
    Py_buffer line, notes, cells, note, result;
    Py_ssize_t number, count;
    int fills_cell;
    if (!PyArg_ParseTuple(args, "w*w*w*nny*y*p", &line, &notes, &cells, &number, &count, &note, &result, &fills_cell))
        return NULL;
    Py_ssize_t stride = cells.len / (MOST_PIECES + 1);
    int is_last = -1;
    if (line.len >= (Py_ssize_t)sizeof(Tally) && notes.len == MOST_PIECES * NOTE_BYTES && note.len == NOTE_BYTES &&
        0 <= number && number < count && count <= MOST_PIECES && result.len <= stride) {
        memcpy((Note *)notes.buf + number, note.buf, NOTE_BYTES);
        is_last = finish(line.buf, notes.buf, cells.buf, stride, number, count, &result, fills_cell);
    }
    PyBuffer_Release(&line), PyBuffer_Release(&notes), PyBuffer_Release(&cells);
    PyBuffer_Release(&note), PyBuffer_Release(&result);
    return is_last < 0 ? PyErr_Format(PyExc_ValueError, "a piece does not fit its table") : PyBool_FromLong(is_last);
}

static PyObject *py_take(PyObject *module, PyObject *args) {
    Py_buffer line;
    unsigned long long first, count;
    if (!PyArg_ParseTuple(args, "w*KK", &line, &first, &count)) return NULL;
    Tally *tally = line.buf;
    uint64_t taken = line.len >= (Py_ssize_t)sizeof(Tally) ? tally->taken : first + count;
    while (taken - first < count && !atomic_compare_exchange_weak(&tally->taken, &taken, taken + 1)) {}
    PyBuffer_Release(&line);
    return PyLong_FromLong(taken - first < count ? (long)(taken - first) : -1);
}

static PyMethodDef methods[] = {{"take", py_take, METH_VARARGS}, {"finish", py_finish, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pieces", NULL, -1, methods};

PyMODINIT_FUNC PyInit__pieces(void) { return PyModule_Create(&definition); }
