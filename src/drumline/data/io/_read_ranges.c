/* Reads ranges of many files and lets go of the interpreter only once. See journal/first-step.md. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

typedef struct {
    int64_t error, size, modified_ns, inode, changed_ns, links;
} Status;

static int64_t nanoseconds(struct timespec time) { return time.tv_sec * INT64_C(1000000000) + time.tv_nsec; }

/* Returns an errno. What lies past the file's end is left as it is. */
static int read_range(int file, char *out, int64_t start, int64_t stop) {
    while (start < stop) {
        ssize_t count = pread(file, out, stop - start, start);
        if (!count) break;
        if (count < 0 && errno != EINTR) return errno;
        if (count > 0) out += count, start += count;
    }
    return 0;
}

static Status read_file(const char *path, const int64_t *ranges, int64_t count, char *out) {
    struct stat status;
    int file = open(path, O_RDONLY | O_CLOEXEC), error = 0;
    if (file < 0) return (Status){errno};
    for (; count-- && !error; out += ranges[1] - ranges[0], ranges += 2)
        error = read_range(file, out, ranges[0], ranges[1]);
    if (!error && fstat(file, &status)) error = errno;
    close(file);
    if (error) return (Status){error};
    return (Status){0, status.st_size, nanoseconds(status.st_mtim), status.st_ino, nanoseconds(status.st_ctim),
                    status.st_nlink};
}

/* Checks that the table has a count and so many ranges for each path, and nothing else. */
static int64_t total_bytes(const int64_t *table, const int64_t *end, Py_ssize_t files) {
    int64_t total = 0;
    for (; files && table < end; files--) {
        int64_t count = *table++;
        if (count < 0 || count > (end - table) / 2) return -1;
        for (; count--; table += 2)
            if (table[0] < 0 || table[1] < table[0] || __builtin_add_overflow(total, table[1] - table[0], &total))
                return -1;
    }
    return files || table < end ? -1 : total;
}

static PyObject *read_ranges(PyObject *module, PyObject *args) {
    const char *paths;
    const int64_t *table;
    Py_ssize_t paths_bytes, table_bytes, files = 0;
    if (!PyArg_ParseTuple(args, "y#y#", &paths, &paths_bytes, &table, &table_bytes)) return NULL;
    for (Py_ssize_t at = 0; at < paths_bytes; at++) files += !paths[at];
    int64_t total = total_bytes(table, table + table_bytes / sizeof *table, files);
    if (total < 0) return PyErr_Format(PyExc_ValueError, "the ranges do not fit the paths");
    PyObject *data = PyBytes_FromStringAndSize(NULL, total);
    PyObject *statuses = data ? PyBytes_FromStringAndSize(NULL, files * sizeof(Status)) : NULL;
    if (!statuses) {
        Py_XDECREF(data);
        return NULL;
    }
    char *out = PyBytes_AsString(data);
    Status *status = (Status *)PyBytes_AsString(statuses);
    Py_BEGIN_ALLOW_THREADS;
    memset(out, 0, total);
    for (; files--; paths += strlen(paths) + 1) {
        int64_t count = *table++;
        *status++ = read_file(paths, table, count, out);
        for (; count--; table += 2) out += table[1] - table[0];
    }
    Py_END_ALLOW_THREADS;
    return Py_BuildValue("NN", data, statuses);
}

static PyMethodDef methods[] = {{"read_ranges", read_ranges, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_read_ranges", NULL, -1, methods};

PyMODINIT_FUNC PyInit__read_ranges(void) { return PyModule_Create(&definition); }
