/* Lists what objects refer to, or compares that with an earlier list. `_glance.pyi` has the contract.
 *
 * It runs before a step's first piece, with cold caches, and reads no object that it compares.
 */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>

typedef struct {
    PyObject *parts;
    Py_ssize_t at; /* Of the next to compare, or -1 while they are listed. */
} Look;

static int see(PyObject *part, void *state) {
    Look *look = state;
    if (look->at < 0) return PyList_Append(look->parts, part);
    return look->at == PyList_Size(look->parts) || PyList_GetItem(look->parts, look->at++) != part;
}

static int see_parts_of(PyObject *obj, Look *look) {
    PyObject *key, *value;
    if (PyTuple_CheckExact(obj) && PyTuple_Size(obj) == 1) return see((PyObject *)Py_TYPE(PyTuple_GetItem(obj, 0)), look);
    if (PyTuple_CheckExact(obj) && PyTuple_Size(obj) == 2) {
        value = PyDict_GetItemWithError(PyTuple_GetItem(obj, 0), PyTuple_GetItem(obj, 1));
        return value ? see(value, look) : PyErr_Occurred() != NULL;
    }
    if (PyDict_Check(obj)) {
        for (Py_ssize_t at = 0; PyDict_Next(obj, &at, &key, &value);)
            if (see(key, look) || see(value, look)) return 1;
        return 0;
    }
    traverseproc traverse = PyObject_GC_IsTracked(obj) ? PyType_GetSlot(Py_TYPE(obj), Py_tp_traverse) : NULL;
    return traverse && traverse(obj, see, look);
}

static PyObject *glance(PyObject *module, PyObject *args) {
    PyObject *objects, *parts;
    if (!PyArg_ParseTuple(args, "O!O!", &PyList_Type, &objects, &PyList_Type, &parts)) return NULL;
    Look look = {parts, PyList_Size(parts) ? 0 : -1};
    int differs = 0;
    /* The list itself marks the end of each object's parts. */
    for (Py_ssize_t at = 0; !differs && at < PyList_Size(objects); at++)
        differs = see_parts_of(PyList_GetItem(objects, at), &look) || see(objects, &look);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(!differs);
}

static PyMethodDef methods[] = {{"glance", glance, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_glance", NULL, -1, methods};

PyMODINIT_FUNC PyInit__glance(void) { return PyModule_Create(&definition); }
