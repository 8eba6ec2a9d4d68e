/* What a relay does in every call. The rules are in Python, and `_turns.pyi` has the contracts. See journal/relay-turns.md. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <sched.h>
#include <stdint.h>
#include <sys/eventfd.h>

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

static PyMethodDef methods[] = {{"ring", py_ring, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_turns", NULL, -1, methods};

PyMODINIT_FUNC PyInit__turns(void) { return PyModule_Create(&definition); }
