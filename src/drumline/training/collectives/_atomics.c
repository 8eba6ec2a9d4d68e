/* Counters in memory that several processes share, which Python cannot update or wait for. See journal/relays.md. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <limits.h>
#include <linux/futex.h>
#include <sched.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define ORDER __ATOMIC_SEQ_CST
#define SIGNAL_CHECK_NS 250000000

/* Returns the word at that offset, or NULL with an exception. The caller releases the buffer. */
static int64_t *word_at(Py_buffer *memory, Py_ssize_t offset) {
    if (offset >= 0 && offset <= memory->len - 8 && ((uintptr_t)memory->buf + offset) % 8 == 0)
        return (int64_t *)((char *)memory->buf + offset);
    PyErr_SetString(PyExc_ValueError, "a counter lies outside its memory, or is not aligned");
    return NULL;
}

/* A futex has 32 bits, so it is the word's lower half. */
static long futex(int64_t *word, int operation, uint32_t value, const struct timespec *timeout) {
    return syscall(SYS_futex, (uint32_t *)word + (__BYTE_ORDER__ == __ORDER_BIG_ENDIAN__), operation, value, timeout, 0, 0);
}

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static PyObject *add(PyObject *module, PyObject *args) {
    Py_buffer memory;
    Py_ssize_t offset;
    long long amount;
    if (!PyArg_ParseTuple(args, "w*nL", &memory, &offset, &amount)) return NULL;
    int64_t *word = word_at(&memory, offset), sum = word ? __atomic_add_fetch(word, amount, ORDER) : 0;
    PyBuffer_Release(&memory);
    return word ? PyLong_FromLongLong(sum) : NULL;
}

static PyObject *raise_to(PyObject *module, PyObject *args) {
    Py_buffer memory;
    Py_ssize_t offset;
    long long value;
    if (!PyArg_ParseTuple(args, "w*nL", &memory, &offset, &value)) return NULL;
    int64_t *word = word_at(&memory, offset), seen = word ? __atomic_load_n(word, ORDER) : value;
    while (seen < value && !__atomic_compare_exchange_n(word, &seen, value, 0, ORDER, ORDER)) {}
    PyBuffer_Release(&memory);
    return word ? PyBool_FromLong(seen < value) : NULL;
}

static PyObject *store(PyObject *module, PyObject *args) {
    Py_buffer memory;
    Py_ssize_t offset;
    long long value;
    int wakes = 0;
    if (!PyArg_ParseTuple(args, "w*nL|p", &memory, &offset, &value, &wakes)) return NULL;
    int64_t *word = word_at(&memory, offset);
    if (word) __atomic_store_n(word, value, ORDER);
    if (word && wakes) futex(word, FUTEX_WAKE, INT_MAX, NULL);
    PyBuffer_Release(&memory);
    return word ? Py_NewRef(Py_None) : NULL;
}

static PyObject *wait_until(PyObject *module, PyObject *args) {
    Py_buffer memory;
    Py_ssize_t offset;
    long long least;
    double spin_s;
    if (!PyArg_ParseTuple(args, "w*nLd", &memory, &offset, &least, &spin_s)) return NULL;
    int64_t *word = word_at(&memory, offset), seen;
    double spin_until = now_s() + spin_s;
    while (word && __atomic_load_n(word, ORDER) < least && !PyErr_CheckSignals()) {
        Py_BEGIN_ALLOW_THREADS
        while ((seen = __atomic_load_n(word, ORDER)) < least && now_s() < spin_until) sched_yield();
        if (seen < least) futex(word, FUTEX_WAIT, (uint32_t)seen, &(struct timespec){0, SIGNAL_CHECK_NS});
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&memory);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef methods[] = {
    {"add", add, METH_VARARGS}, {"raise_to", raise_to, METH_VARARGS},
    {"store", store, METH_VARARGS}, {"wait_until", wait_until, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_atomics", NULL, -1, methods};

PyMODINIT_FUNC PyInit__atomics(void) { return PyModule_Create(&definition); }
