/* A bitmap and a hash table of 64-bit key codes. See lookup.py and journal/join-planning.md. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <stdint.h>

#define ROWS_AHEAD 16
#define ITEMS(buffer, type) ((size_t)(buffer).len / sizeof(type))

/* A place among 2**bits. Neighbouring codes get neighbouring places, so that sorted keys stay in the cache.
   Codes that agree in their other bits never share a place, and those bits shift the rest at random. */
static inline uint64_t place(uint64_t code, int bits) {
    uint64_t shift = (code >> bits) * 0x9E3779B97F4A7C15;
    shift = (shift ^ shift >> 32) * 0xBF58476D1CE4E5B9;
    return (code + (shift >> 32)) & (((uint64_t)1 << bits) - 1);
}

/* A code has a bit in each half of one word. The low one alone is exact for a dense range of codes. */
static inline uint64_t two_bits(uint64_t code, uint64_t at) {
    return (uint64_t)1 << at % 32 | (uint64_t)1 << (32 + (code * 0x9E3779B97F4A7C15 >> 59));
}

static int bits_of(size_t places) { return 63 - __builtin_clzll(places | 1); }

static PyObject *finish(int ok, size_t result, Py_buffer *buffers, int count) {
    while (count--) PyBuffer_Release(buffers + count);
    return ok ? PyLong_FromSize_t(result) : PyErr_Format(PyExc_ValueError, "the buffers' sizes do not match");
}

/* The rounds of SplitMix64, in place. */
static PyObject *mix(PyObject *module, PyObject *args) {
    Py_buffer b;
    if (!PyArg_ParseTuple(args, "w*", &b)) return NULL;
    uint64_t *values = b.buf;
    size_t count = ITEMS(b, uint64_t);
    for (size_t row = 0; row < count; row++) {
        uint64_t value = (values[row] ^ values[row] >> 30) * 0xBF58476D1CE4E5B9;
        value = (value ^ value >> 27) * 0x94D049BB133111EB;
        values[row] = value ^ value >> 31;
    }
    return finish(1, count, &b, 1);
}

static PyObject *mark(PyObject *module, PyObject *args) {
    Py_buffer b[2];
    if (!PyArg_ParseTuple(args, "y*w*", b, b + 1)) return NULL;
    const uint64_t *codes = b[0].buf;
    uint64_t *words = b[1].buf;
    size_t count = ITEMS(b[0], uint64_t);
    int bits = bits_of(32 * ITEMS(b[1], uint64_t)), ok = bits >= 5;
    for (size_t row = 0; ok && row < count; row++) {
        uint64_t at = place(codes[row], bits);
        words[at / 32] |= two_bits(codes[row], at);
    }
    return finish(ok, count, b, 2);
}

static PyObject *test(PyObject *module, PyObject *args) {
    Py_buffer b[3];
    if (!PyArg_ParseTuple(args, "y*y*w*", b, b + 1, b + 2)) return NULL;
    const uint64_t *codes = b[0].buf, *words = b[1].buf;
    uint32_t *marked = b[2].buf;
    size_t count = ITEMS(b[0], uint64_t), found = 0;
    int bits = bits_of(32 * ITEMS(b[1], uint64_t)), ok = bits >= 5 && ITEMS(b[2], uint32_t) >= count;
    for (size_t row = 0; ok && row < count; row++) { /* Without a branch, which would often be mispredicted. */
        uint64_t at = place(codes[row], bits);
        marked[found] = row;
        found += !(~words[at / 32] & two_bits(codes[row], at));
    }
    return finish(ok, found, b, 3);
}

/* The bit of a code in a bitmap that begins at `least`. Codes outside it share the last bit, which stays 0. */
static inline uint64_t dense_place(uint64_t code, uint64_t least, size_t words) {
    return code - least < 64 * words ? code - least : 64 * words - 1;
}

static PyObject *mark_dense(PyObject *module, PyObject *args) {
    Py_buffer b[2];
    long long least;
    if (!PyArg_ParseTuple(args, "y*w*L", b, b + 1, &least)) return NULL;
    const uint64_t *codes = b[0].buf;
    uint64_t *words = b[1].buf;
    size_t count = ITEMS(b[0], uint64_t), size = ITEMS(b[1], uint64_t);
    for (size_t row = 0; size && row < count; row++) {
        uint64_t at = dense_place(codes[row], least, size);
        words[at / 64] |= (uint64_t)1 << at % 64;
    }
    return finish(size > 0, count, b, 2);
}

static PyObject *test_dense(PyObject *module, PyObject *args) {
    Py_buffer b[3];
    long long least;
    if (!PyArg_ParseTuple(args, "y*y*w*L", b, b + 1, b + 2, &least)) return NULL;
    const uint64_t *codes = b[0].buf, *words = b[1].buf;
    uint32_t *marked = b[2].buf;
    size_t count = ITEMS(b[0], uint64_t), size = ITEMS(b[1], uint64_t), found = 0;
    int ok = size && ITEMS(b[2], uint32_t) >= count;
    for (size_t row = 0; ok && row < count; row++) {
        uint64_t at = dense_place(codes[row], least, size);
        marked[found] = row;
        found += words[at / 64] >> at % 64 & 1;
    }
    return finish(ok, found, b, 3);
}

/* A link is a row plus 1, or 0 at the end of a chain. Only the first row of each code is in a chain. */
static inline uint32_t follow(uint32_t link, uint64_t code, const uint64_t *held, const uint32_t *links) {
    while (link && held[link - 1] != code) link = links[link - 1];
    return link;
}

static PyObject *build(PyObject *module, PyObject *args) {
    Py_buffer b[4];
    if (!PyArg_ParseTuple(args, "y*w*w*w*", b, b + 1, b + 2, b + 3)) return NULL;
    const uint64_t *held = b[0].buf;
    uint32_t *heads = b[1].buf, *links = b[2].buf, *firsts = b[3].buf;
    size_t count = ITEMS(b[0], uint64_t), repeats = 0, places = ITEMS(b[1], uint32_t);
    int bits = bits_of(places), ok = places && ITEMS(b[2], uint32_t) >= count && ITEMS(b[3], uint32_t) >= count;
    for (size_t row = 0; ok && row < count; row++) {
        if (row + ROWS_AHEAD < count) __builtin_prefetch(heads + place(held[row + ROWS_AHEAD], bits));
        uint32_t *head = heads + place(held[row], bits), first = follow(*head, held[row], held, links);
        repeats += first != 0;
        if (!first) links[row] = *head, first = *head = row + 1;
        firsts[row] = first - 1;
    }
    return finish(ok, repeats, b, 4);
}

static PyObject *find(PyObject *module, PyObject *args) {
    Py_buffer b[6];
    if (!PyArg_ParseTuple(args, "y*y*y*y*w*w*", b, b + 1, b + 2, b + 3, b + 4, b + 5)) return NULL;
    const uint64_t *held = b[0].buf, *codes = b[3].buf;
    const uint32_t *heads = b[1].buf, *links = b[2].buf;
    uint32_t *rows = b[4].buf, *firsts = b[5].buf;
    size_t count = ITEMS(b[4], uint32_t), found = 0, places = ITEMS(b[1], uint32_t);
    int bits = bits_of(places), ok = places && ITEMS(b[5], uint32_t) >= count;
    for (size_t at = 0; ok && at < count; at++) ok = rows[at] < ITEMS(b[3], uint64_t);
    /* The heads first, so that their cache misses overlap. */
    for (size_t at = 0; ok && at < count; at++) firsts[at] = heads[place(codes[rows[at]], bits)];
    for (size_t at = 0; ok && at < count; at++) {
        if (at + ROWS_AHEAD < count) __builtin_prefetch(held + firsts[at + ROWS_AHEAD] - 1);
        uint32_t first = follow(firsts[at], codes[rows[at]], held, links);
        rows[found] = rows[at], firsts[found] = first - 1;
        found += first != 0;
    }
    return finish(ok, found, b, 6);
}

static PyMethodDef methods[] = {
    {"mark", mark, METH_VARARGS}, {"test", test, METH_VARARGS}, {"mark_dense", mark_dense, METH_VARARGS},
    {"test_dense", test_dense, METH_VARARGS}, {"build", build, METH_VARARGS}, {"find", find, METH_VARARGS},
    {"mix", mix, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_lookup", NULL, -1, methods};

PyMODINIT_FUNC PyInit__lookup(void) { return PyModule_Create(&definition); }
