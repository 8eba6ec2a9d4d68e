/* Stores runs of 8-byte numbers in the bits by which they differ. See journal/bit-packing.md.

   The packed form is a mark, the runs, and the bytes that fill no group. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { MARK = 0xff, GROUP = 8, GROUP_BYTES = 8 * GROUP, MOST_GROUPS = 255, WIDEST = 56, SLACK = 8 };
static const double SCALES[] = {0, 1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7};
enum { FINEST = sizeof SCALES / sizeof *SCALES - 1 };

/* A group takes `width` bytes. With a `scale`, the numbers are floats that were multiplied by it. */
typedef struct __attribute__((packed)) { uint8_t groups, width, scale; int64_t least; } Run;
typedef union { double value; uint64_t bits; } Word;

/* Calls the function for any width up to WIDEST, so that the compiler knows every shift. */
#define INLINE static inline __attribute__((always_inline))
#define CASE(width, function, ...) case width: function(width, __VA_ARGS__); break;
#define CASES_2(first, ...) CASE(first, __VA_ARGS__) CASE(first + 1, __VA_ARGS__)
#define CASES_4(first, ...) CASES_2(first, __VA_ARGS__) CASES_2(first + 2, __VA_ARGS__)
#define CASES_8(first, ...) CASES_4(first, __VA_ARGS__) CASES_4(first + 4, __VA_ARGS__)
#define CASES_24(first, ...) CASES_8(first, __VA_ARGS__) CASES_8(first + 8, __VA_ARGS__) CASES_8(first + 16, __VA_ARGS__)
#define WITH_CONSTANT(width, ...) \
    switch (width) { CASES_24(0, __VA_ARGS__) CASES_24(24, __VA_ARGS__) CASES_8(48, __VA_ARGS__) CASE(56, __VA_ARGS__) }

static inline int width_of(int64_t least, int64_t most) {
    uint64_t span = (uint64_t)most - (uint64_t)least;
    int width = span ? 64 - __builtin_clzll(span) : 0;
    return width > WIDEST ? 64 : width;
}

/* Whether dividing by the scale gives these floats back, bit for bit. */
static inline int to_integers(const char *from, int count, int scale, int64_t *to) {
    int64_t changed = 0;
    for (int at = 0; at < count; at++) {
        Word word;
        memcpy(&word, from + 8 * at, 8);
        /* The sum's low bits are the nearest integer. Whatever a huge value gives, it has only 51 bits. */
        to[at] = (int64_t)((Word){word.value * SCALES[scale] + 0x1.8p52}.bits << 13) >> 13;
        changed |= (Word){(double)to[at] / SCALES[scale]}.bits ^ word.bits;
    }
    return !changed;
}

/* Returns the group's scale, which is the last group's if that will do. */
static inline int read_group(const char *from, int scale, int64_t *to) {
    uint64_t first;
    memcpy(&first, from, 8);
    if (scale && to_integers(from, GROUP, scale, to)) return scale;
    /* An integer would be a subnormal float, and arithmetic on those is slow. */
    if ((first >> 52 & 0x7ff) > 990 && to_integers(from, 1, FINEST, to))
        for (scale = 1; scale <= FINEST; scale++)
            if (to_integers(from, GROUP, scale, to)) return scale;
    memcpy(to, from, GROUP_BYTES);
    return 0;
}

INLINE void write_groups(int width, Run run, const int64_t *numbers, char *out) {
    for (int group = 0; group < run.groups; group++) {
        uint64_t held = 0;
        for (int at = 0, bits = 0; at < GROUP; at++) {
            held |= ((uint64_t)*numbers++ - (uint64_t)run.least) << bits;
            if ((bits += width) + width < 64 && at < GROUP - 1) continue;
            memcpy(out, &held, 8);
            out += bits / 8, held >>= bits & ~7, bits &= 7;
        }
    }
}

static char *write_run(Run run, const int64_t *numbers, char *out) {
    memcpy(out, &run, sizeof run);
    out += sizeof run;
    if (run.width == 64) memcpy(out, numbers, run.groups * GROUP_BYTES);
    WITH_CONSTANT(run.width, write_groups, run, numbers, out);
    return out + run.groups * run.width;
}

static char *write_runs(const char *from, size_t groups, char *out) {
    int64_t numbers[(MOST_GROUPS + 1) * GROUP], most = 0;
    Run run = {0};
    for (; groups--; from += GROUP_BYTES) {
        int64_t *group = numbers + run.groups * GROUP;
        int scale = read_group(from, run.scale, group);
        int64_t low = group[0], high = low;
        for (int at = 1; at < GROUP; at++) low = Py_MIN(low, group[at]), high = Py_MAX(high, group[at]);
        int alone = width_of(low, high), joined = width_of(Py_MIN(low, run.least), Py_MAX(high, most));
        int joining_bytes = (joined - run.width) * run.groups + joined - alone;
        if (run.groups && run.groups < MOST_GROUPS && scale == run.scale && joining_bytes <= (int)sizeof run) {
            run = (Run){run.groups + 1, joined, scale, Py_MIN(low, run.least)}, most = Py_MAX(high, most);
            continue;
        }
        if (run.groups) out = write_run(run, numbers, out);
        memmove(numbers, group, GROUP_BYTES);
        run = (Run){1, alone, scale, low}, most = high;
    }
    return run.groups ? write_run(run, numbers, out) : out;
}

static PyObject *pack(PyObject *module, PyObject *args) {
    Py_buffer data;
    if (!PyArg_ParseTuple(args, "y*", &data)) return NULL;
    size_t groups = data.len / GROUP_BYTES, rest = data.len % GROUP_BYTES;
    char *out = PyMem_Malloc(1 + data.len + groups * sizeof(Run) + 2 * SLACK), *end;
    PyObject *packed = NULL;
    if (out) {
        *out = (char)MARK;
        end = write_runs(data.buf, groups, out + 1);
        memcpy(end, (char *)data.buf + data.len - rest, rest);
        memset(end += rest, 0, 2 * SLACK);
        packed = PyBytes_FromStringAndSize(out, (end - out + SLACK + 7) & ~7);
    }
    PyMem_Free(out), PyBuffer_Release(&data);
    return out ? packed : PyErr_NoMemory();
}

INLINE void read_groups(int width, Run run, const char *restrict from, char *restrict out) {
    for (int group = 0; group < run.groups; group++, from += width)
        for (int at = 0; at < GROUP; at++, out += 8) {
            uint64_t number;
            memcpy(&number, from + at * width / 8, 8);
            number = (number >> at * width % 8 & (((uint64_t)1 << width) - 1)) + (uint64_t)run.least;
            memcpy(out, &number, 8);
        }
}

static void to_floats(char *numbers, Py_ssize_t size, double scale) {
    for (char *at = numbers; at < numbers + size; at += 8) {
        int64_t number;
        memcpy(&number, at, 8);
        memcpy(at, &(double){(double)number / scale}, 8);
    }
}

static int read_runs(const char *from, const char *end, char *out, Py_ssize_t size) {
    if (end - from <= SLACK || (uint8_t)*from++ != MARK) return 0;
    for (Run run; size >= GROUP_BYTES;) {
        if (end - from < (Py_ssize_t)sizeof run) return 0;
        memcpy(&run, from, sizeof run);
        from += sizeof run;
        Py_ssize_t length = run.groups * run.width, whole = run.groups * GROUP_BYTES;
        int is_known = (run.width <= WIDEST || run.width == 64) && run.scale <= FINEST;
        if (!is_known || whole > size || end - from < length + SLACK) return 0;
        if (run.width == 64) memcpy(out, from, whole);
        WITH_CONSTANT(run.width, read_groups, run, from, out);
        if (run.scale) to_floats(out, whole, SCALES[run.scale]);
        from += length, out += whole, size -= whole;
    }
    return end - from >= size && memcpy(out, from, size);
}

static PyObject *unpack(PyObject *module, PyObject *args) {
    Py_buffer packed;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "y*n", &packed, &size)) return NULL;
    PyObject *data = PyBytes_FromStringAndSize(NULL, size);
    if (data && !read_runs(packed.buf, (char *)packed.buf + packed.len, PyBytes_AsString(data), size)) {
        Py_CLEAR(data);
        PyErr_SetString(PyExc_ValueError, "these are not packed numbers of that size");
    }
    PyBuffer_Release(&packed);
    return data;
}

static PyMethodDef methods[] = {{"pack", pack, METH_VARARGS}, {"unpack", unpack, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_bit_packing", NULL, -1, methods};

PyMODINIT_FUNC PyInit__bit_packing(void) { return PyModule_Create(&definition); }
