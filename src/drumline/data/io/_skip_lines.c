/* Drops the CSV lines that a filter rejects, before they are parsed. See journal/csv-line-skipping.md. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <string.h>

/* A column's rule is 0 for text. For numbers it is the most digits, with these flags. */
enum { DIGITS = 0x3f, SIGNED = 0x40, FRACTION = 0x80 };

typedef const unsigned char *Bytes;
typedef struct {
    unsigned char separator, is_text[256];
    Bytes rules, unwanted; /* Each unwanted value ends in a line feed. */
    Py_ssize_t columns, tested, unwanted_bytes;
} Test;

/* No loop below passes a line feed, and the data ends in one. */
static Bytes after_digits(Bytes at) {
    while ((unsigned)(*at - '0') < 10) at++;
    return at;
}

/* The end of a plain number or an empty field, or NULL if the parser must judge it. */
static Bytes after_number(Bytes start, unsigned char rule) {
    Bytes first = start + (*start == '-' && rule & SIGNED), at = after_digits(first);
    if (at == first) return at == start ? at : NULL;
    if (*first == '0' && at - first > 1) return NULL;
    if (*at == '.' && rule & FRACTION) {
        Bytes fraction = at + 1;
        if ((at = after_digits(fraction)) == fraction) return NULL;
        first++;
    }
    return at - first <= (rule & DIGITS) ? at : NULL;
}

static int is_unwanted(const Test *test, Bytes field, Py_ssize_t length) {
    for (Bytes value = test->unwanted; value < test->unwanted + test->unwanted_bytes; value++) {
        Py_ssize_t same = 0;
        while (same < length && value[same] == field[same]) same++;
        if (same == length && value[same] == '\n') return 1;
        while (*value != '\n') value++;
    }
    return 0;
}

/* The start of the next line, if this one is unwanted and sure to parse without complaint. */
static Bytes after_skipped_line(const Test *test, Bytes at) {
    for (Py_ssize_t column = 0; column < test->columns; column++) {
        if (column && *at++ != test->separator) return NULL;
        Bytes start = at;
        if (!test->rules[column])
            while (test->is_text[*at]) at++;
        else if (!(at = after_number(at, test->rules[column])))
            return NULL;
        if (column == test->tested && !is_unwanted(test, start, at - start)) return NULL;
    }
    at += *at == '\r';
    return *at == '\n' ? at + 1 : NULL;
}

static Py_ssize_t copy_others(const Test *test, Bytes data, Bytes end, char *out) {
    Py_ssize_t size = 0;
    for (Bytes line = data, next; line < end; line = next) {
        if (line > data && (next = after_skipped_line(test, line))) continue;
        next = (Bytes)memchr(line, '\n', end - line) + 1;
        memcpy(out + size, line, next - line);
        size += next - line;
    }
    return size;
}

static PyObject *skip_lines(PyObject *module, PyObject *args) {
    Test test;
    Bytes data;
    unsigned char quote;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "y#ccy#ny#", &data, &size, &test.separator, &quote, &test.rules,
                          &test.columns, &test.tested, &test.unwanted, &test.unwanted_bytes))
        return NULL;
    if (!size || data[size - 1] != '\n' || !test.unwanted_bytes || test.unwanted[test.unwanted_bytes - 1] != '\n' ||
        test.separator == '\n' || test.tested < 0 || test.tested >= test.columns)
        return PyErr_Format(PyExc_ValueError, "the lines and values must end in line feeds, and have that column");
    for (int byte = 0; byte < 256; byte++)
        test.is_text[byte] = byte >= ' ' && byte <= '~' && byte != test.separator && byte != quote;
    char *out = PyMem_Malloc(size);
    if (!out) return PyErr_NoMemory();
    PyObject *kept = PyBytes_FromStringAndSize(out, copy_others(&test, data, data + size, out));
    PyMem_Free(out);
    return kept;
}

static PyMethodDef methods[] = {{"skip_lines", skip_lines, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_skip_lines", NULL, -1, methods};

PyMODINIT_FUNC PyInit__skip_lines(void) { return PyModule_Create(&definition); }
