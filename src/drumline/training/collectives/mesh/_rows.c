/* Merges and copies short rows by key, for which NumPy has no fast loop. See _rows.pyi and journal/tables.md. */

#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { AHEAD = 16 }; /* Rows that are asked of the memory before they are needed. */

typedef struct { int64_t keys, rows, length; } List;
typedef struct { int64_t key; float *row; } Entry;
typedef struct { Entry *entries; int64_t length; int side; } Run;

static PyObject *finish(int is_right, PyObject *result, Py_buffer **buffers) {
    while (*buffers) PyBuffer_Release(*buffers++);
    if (is_right) return result ? result : Py_NewRef(Py_None);
    return PyErr_Occurred() ? NULL : PyErr_Format(PyExc_ValueError, "rows or keys lie outside their memory");
}

/* Returns the number of lists, or -1 if one lies outside the memory. */
static int64_t count_lists(Py_buffer *memory, Py_buffer *lists, int64_t width) {
    int64_t count = lists->len / sizeof(List);
    for (List *each = lists->buf; each < (List *)lists->buf + count; each++)
        if ((each->keys | each->rows | each->length | width) < 0 || (each->keys | each->rows) % 4 ||
            each->keys + 4 * each->length > memory->len || each->rows + 4 * width * each->length > memory->len)
            return -1;
    return count;
}

static int64_t first_from(const uint32_t *keys, int64_t length, int64_t key) {
    int64_t low = 0;
    while (low < length) {
        int64_t middle = (low + length) / 2;
        if (keys[middle] < key) low = middle + 1; else length = middle;
    }
    return low;
}

static inline void add_row(float *restrict sum, const float *restrict row, int64_t width) {
    for (int64_t at = 0; at < width; at++) sum[at] += row[at];
}

static PyObject *add_at(PyObject *module, PyObject *args) {
    Py_buffer sums, places, rows;
    long long width;
    if (!PyArg_ParseTuple(args, "w*y*y*L", &sums, &places, &rows, &width)) return NULL;
    int64_t count = places.len / 8, *place = places.buf;
    int is_right = width > 0 && rows.len == 4 * width * count;
    uint64_t most = is_right ? sums.len / 4 / width : 0;
    for (int64_t at = 0; is_right && at < count; at++)
        if ((is_right = (uint64_t)place[at] < most))
            add_row((float *)sums.buf + place[at] * width, (float *)rows.buf + at * width, width);
    return finish(is_right, NULL, (Py_buffer *[]){&sums, &places, &rows, NULL});
}

/* Both runs end with a key above all others. Rows with equal keys are added afterwards, so that nothing branches. */
static int64_t merge_two(const Entry *lower, const Entry *upper, Entry *out, float **pairs, int64_t width) {
    int64_t length = 0, paired = 0;
    for (;; length++) {
        int64_t a = lower->key, b = upper->key;
        out[length] = *(a <= b ? lower : upper);
        if ((a & b) == INT64_MAX) break;
        pairs[paired] = lower->row, pairs[paired + 1] = upper->row;
        paired += 2 * (a == b), lower += a <= b, upper += b <= a;
    }
    for (int64_t at = 0; width && at < paired; at += 2) add_row(pairs[at], pairs[at + 1], width);
    return length;
}

static PyObject *merge(PyObject *module, PyObject *args) {
    Py_buffer memory, lists, additions, keys, rows;
    long long width, low, high;
    if (!PyArg_ParseTuple(args, "w*y*LLLy*w*w*", &memory, &lists, &width, &low, &high, &additions, &keys, &rows))
        return NULL;
    char *base = memory.buf;
    List *list = lists.buf;
    int64_t count = count_lists(&memory, &lists, width), total = count, length = 0;
    for (int64_t at = 0; at < count; at++) {
        uint32_t *own = (uint32_t *)(base + list[at].keys);
        total += first_from(own, list[at].length, high) - first_from(own, list[at].length, low);
    }
    /* A merged run moves to the other side, into the room of the neighbours that it was made of. */
    int is_right = count > 0 && low <= high && additions.len == 16 * (count - 1);
    Entry *sides = is_right ? PyMem_Malloc(3 * total * sizeof(Entry) + count * (sizeof(Run) + 8)) : NULL;
    if (is_right && !(is_right = sides != NULL)) PyErr_NoMemory();
    if (is_right) {
        Run *runs = (Run *)(sides + 3 * total);
        int64_t *next = (int64_t *)(runs + count), *pair = additions.buf;
        Entry *entry = sides;
        for (int64_t at = 0; at < count; at++) {
            uint32_t *own = (uint32_t *)(base + list[at].keys);
            int64_t first = first_from(own, list[at].length, low), end = first_from(own, list[at].length, high);
            runs[at] = (Run){entry, end - first, 0}, next[at] = at + 1;
            for (; first < end; first++) *entry++ = (Entry){own[first], (float *)(base + list[at].rows) + first * width};
            *entry++ = (Entry){INT64_MAX, NULL};
        }
        for (int64_t left = count - 1; is_right && left; left--, pair += 2) {
            if (!(is_right = 0 <= pair[0] && pair[0] < pair[1] && pair[1] < count && next[pair[0]] == pair[1])) break;
            Run *lower = runs + pair[0];
            Entry *out = lower->entries + (lower->side ? -total : total);
            int64_t merged = merge_two(lower->entries, runs[pair[1]].entries, out, (float **)(sides + 2 * total), width);
            *lower = (Run){out, merged, !lower->side}, next[pair[0]] = next[pair[1]], next[pair[1]] = -1;
        }
        length = runs->length;
        is_right = is_right && keys.len >= 4 * length && rows.len >= 4 * width * length;
        for (int64_t at = 0; is_right && at < length; at++) {
            ((uint32_t *)keys.buf)[at] = runs->entries[at].key;
            if (width) memcpy((float *)rows.buf + at * width, runs->entries[at].row, 4 * width);
        }
    }
    PyMem_Free(sides);
    PyObject *result = is_right ? PyLong_FromLongLong(length) : NULL;
    return finish(result != NULL, result, (Py_buffer *[]){&memory, &lists, &additions, &keys, &rows, NULL});
}

static PyObject *answer(PyObject *module, PyObject *args) {
    Py_buffer memory, lists, values;
    long long width, low;
    if (!PyArg_ParseTuple(args, "w*y*LLy*", &memory, &lists, &width, &low, &values)) return NULL;
    int64_t count = width > 0 ? count_lists(&memory, &lists, width) : -1;
    for (List *each = lists.buf; count > 0 && each < (List *)lists.buf + count; each++) {
        uint32_t *keys = (uint32_t *)((char *)memory.buf + each->keys);
        float *rows = (float *)((char *)memory.buf + each->rows), *held = values.buf;
        int64_t end = first_from(keys, each->length, low + values.len / 4 / width);
        for (int64_t at = first_from(keys, each->length, low); at < end; at++) {
            if (at + AHEAD < end) __builtin_prefetch(held + (keys[at + AHEAD] - low) * width);
            memcpy(rows + at * width, held + (keys[at] - low) * width, 4 * width);
        }
    }
    return finish(count >= 0, NULL, (Py_buffer *[]){&memory, &lists, &values, NULL});
}

static PyObject *pick(PyObject *module, PyObject *args) {
    Py_buffer memory, lists, keys, rows;
    long long width;
    if (!PyArg_ParseTuple(args, "y*y*Ly*w*", &memory, &lists, &width, &keys, &rows)) return NULL;
    int64_t length = keys.len / 4, found = 0;
    int64_t count = rows.len == 4 * width * length ? count_lists(&memory, &lists, width) : -1;
    float **sources = PyMem_Malloc(8 * length + 8);
    if (!sources) PyErr_NoMemory(), count = -1;
    for (List *each = lists.buf; count > 0 && each < (List *)lists.buf + count; each++) {
        uint32_t *theirs = (uint32_t *)((char *)memory.buf + each->keys);
        for (int64_t at = 0; at < each->length && found < length; at++) {
            sources[found] = (float *)((char *)memory.buf + each->rows) + at * width;
            found += theirs[at] == ((uint32_t *)keys.buf)[found];
        }
    }
    for (int64_t at = 0; at < found; at++) memcpy((float *)rows.buf + at * width, sources[at], 4 * width);
    PyMem_Free(sources);
    return finish(count >= 0 && found == length, NULL, (Py_buffer *[]){&memory, &lists, &keys, &rows, NULL});
}

static PyMethodDef methods[] = {{"add_at", add_at, METH_VARARGS}, {"merge", merge, METH_VARARGS},
                                {"answer", answer, METH_VARARGS}, {"pick", pick, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_rows", NULL, -1, methods};

PyMODINIT_FUNC PyInit__rows(void) { return PyModule_Create(&definition); }
