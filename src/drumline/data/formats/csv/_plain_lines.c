/* CSV lines whose fields can be read in only one way: drops those that a filter rejects, and parses the rest.
   See journal/csv-line-skipping.md. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <stdint.h>
#include <string.h>

/* A column's rule is 0 for text. For numbers it is the most digits, with these flags. */
enum { DIGITS = 0x3f, SIGNED = 0x40, FRACTION = 0x80 };

typedef const unsigned char *Bytes;
typedef struct {
    unsigned char separator, quote, is_text[256];
    Bytes rules, unwanted; /* Each unwanted value ends in a line feed. */
    Py_ssize_t columns, tested, unwanted_bytes;
    uint64_t numbers, signed_numbers, fractions; /* A bit for each of the first 64 columns. */
    int fewest_digits;
} Test;
typedef struct { uint64_t digits; Py_ssize_t decimals; } Number;

static const int64_t POWERS[] = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15};

/* No loop below passes a line feed, and the data ends in one. */
static inline Bytes after_digits(Bytes at, Bytes end, uint64_t *value) {
    for (int count = 8; end - at >= 8;) { /* Eight at a time: first to pairs, then to fours. */
        uint64_t word;
        memcpy(&word, at, 8);
        word ^= 0x3030303030303030;
        uint64_t others = (word | (word + 0x7676767676767676)) & 0x8080808080808080;
        if (others && !(count = __builtin_ctzll(others) / 8)) return at;
        word = (word << (64 - 8 * count)) * (10 << 8 | 1) >> 8 & 0x00ff00ff00ff00ff;
        word = word * (100 << 16 | 1) >> 16 & 0x0000ffff0000ffff;
        *value = *value * POWERS[count] + (word * (10000ull << 32 | 1) >> 32);
        at += count;
        if (others) return at;
    }
    while ((unsigned)(*at - '0') < 10) *value = *value * 10 + (*at++ - '0');
    return at;
}

/* The end of a plain number or an empty field, or NULL if the parser must judge it. */
static inline Bytes after_number(Bytes start, Bytes end, unsigned char rule, Number *number) {
    Bytes first = start + (*start == '-' && rule & SIGNED), at = after_digits(first, end, &number->digits);
    if (at == first) return at == start ? at : NULL;
    if (*first == '0' && at - first > 1) return NULL;
    if (*at == '.' && rule & FRACTION) {
        Bytes fraction = at + 1;
        if ((at = after_digits(fraction, end, &number->digits)) == fraction) return NULL;
        number->decimals = at - fraction, first++;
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

static Bytes after_line_end(Bytes at) {
    at += *at == '\r';
    return *at == '\n' ? at + 1 : NULL;
}

/* The start of the next line, if this one is unwanted and sure to parse without complaint. */
static Bytes after_skipped_line(const Test *test, Bytes at, Bytes end) {
    for (Py_ssize_t column = 0; column < test->columns; column++) {
        if (column && *at++ != test->separator) return NULL;
        Bytes start = at;
        if (!test->rules[column])
            while (test->is_text[*at]) at++;
        else if (!(at = after_number(at, end, test->rules[column], &(Number){0})))
            return NULL;
        if (column == test->tested && !is_unwanted(test, start, at - start)) return NULL;
    }
    return after_line_end(at);
}

#ifdef __x86_64__
/* The same test on 64 bytes at once, with a bit for each byte. It leaves any doubt to the loops above. */
#include <immintrin.h>
#define VECTORS __attribute__((target("avx2,bmi,bmi2,lzcnt,popcnt")))

typedef struct { __m256i low, high; } Window;

VECTORS static inline uint64_t bits(__m256i low, __m256i high) {
    return (uint32_t)_mm256_movemask_epi8(low) | (uint64_t)(uint32_t)_mm256_movemask_epi8(high) << 32;
}

VECTORS static inline uint64_t equal(Window bytes, char byte) {
    __m256i each = _mm256_set1_epi8(byte);
    return bits(_mm256_cmpeq_epi8(bytes.low, each), _mm256_cmpeq_epi8(bytes.high, each));
}

/* Only signed bytes can be compared, so this moves the range to the top of those. */
VECTORS static inline uint64_t between(Window bytes, int first, int last) {
    __m256i shift = _mm256_set1_epi8(127 - last), below = _mm256_set1_epi8(126 - last + first);
    return bits(_mm256_cmpgt_epi8(_mm256_add_epi8(bytes.low, shift), below),
                _mm256_cmpgt_epi8(_mm256_add_epi8(bytes.high, shift), below));
}

/* Whether these whole fields, of which the first is in `column`, have only plain numbers where numbers belong.
   Adding a run's first bit to the run clears it, and sets the bit after it. */
VECTORS static inline int has_plain_numbers(const Test *test, Window bytes, int column, uint64_t starts,
                                            uint64_t ends, uint64_t inside) {
    uint64_t digits = between(bytes, '0', '9'), firsts = _pdep_u64(test->numbers >> column, starts) & inside;
    uint64_t numbers = inside & ~(inside + firsts);
    uint64_t fractions = inside & ~(inside + _pdep_u64(test->fractions >> column, starts));
    uint64_t signs = equal(bytes, '-') & _pdep_u64(test->signed_numbers >> column, starts);
    uint64_t leading = firsts + signs, points = (digits + leading) & equal(bytes, '.') & fractions;
    uint64_t doubts = numbers & ~(digits | signs | points);
    doubts |= (leading | points << 1) & ~digits;
    doubts |= (leading & equal(bytes, '0')) << 1 & digits;
    for (int length = 1; 2 * length <= test->fewest_digits + 1; length *= 2) numbers &= numbers >> length;
    for (uint64_t long_ones = numbers & firsts; long_ones; long_ones &= long_ones - 1) {
        int start = _tzcnt_u64(long_ones), field = column + _mm_popcnt_u64(_bzhi_u64(starts, start));
        doubts |= _tzcnt_u64(ends >> start) > (test->rules[field] & DIGITS);
    }
    return !doubts;
}

/* Each window begins with a field, and takes the fields that end within it. */
VECTORS static Bytes after_skipped_windows(const Test *test, Bytes line, Bytes end) {
    int column = 0;
    for (Bytes at = line; end - at >= 64 && column < test->columns;) {
        Window bytes = {_mm256_loadu_si256((const __m256i *)at), _mm256_loadu_si256((const __m256i *)at + 1)};
        uint64_t separators = equal(bytes, test->separator);
        uint64_t stops = (~between(bytes, ' ', '~') | equal(bytes, test->quote)) & ~separators;
        uint64_t ends = (separators | stops) & _blsmsk_u64(stops);
        int length = 64 - _lzcnt_u64(ends), fields = _mm_popcnt_u64(ends), tested = test->tested - column;
        if (!fields || column + fields > test->columns) break;
        uint64_t starts = _bzhi_u64(ends << 1 | 1, length);
        if (0 <= tested && tested < fields) {
            int start = _tzcnt_u64(_pdep_u64((uint64_t)1 << tested, starts));
            if (!is_unwanted(test, at + start, _tzcnt_u64(ends >> start))) return NULL;
        }
        if (!has_plain_numbers(test, bytes, column, starts, ends, _bzhi_u64(~ends, length))) break;
        at += length, column += fields;
        if (stops) return column == test->columns ? after_line_end(at - 1) : NULL;
    }
    return after_skipped_line(test, line, end);
}

/* Zen 1 and 2 have these instructions, but take hundreds of cycles for `pdep`. */
static int has_vectors(void) {
    return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") && !__builtin_cpu_is("amdfam17h");
}
#else
#define has_vectors() 0
#define after_skipped_windows(test, line, end) NULL
#endif

static Py_ssize_t copy_others(const Test *test, Bytes data, Bytes end, char *out) {
    int uses_windows = test->columns <= 64 && has_vectors();
    Py_ssize_t size = 0;
    for (Bytes line = data, next; line < end; line = next) {
        next = uses_windows ? after_skipped_windows(test, line, end) : after_skipped_line(test, line, end);
        if (next && line > data) continue;
        next = (Bytes)memchr(line, '\n', end - line) + 1;
        memcpy(out + size, line, next - line);
        size += next - line;
    }
    return size;
}

static void fill_tables(Test *test) {
    for (int byte = 0; byte < 256; byte++)
        test->is_text[byte] = byte >= ' ' && byte <= '~' && byte != test->separator && byte != test->quote;
    for (int column = 0; column < test->columns && column < 64; column++) {
        unsigned char rule = test->rules[column];
        test->numbers |= (uint64_t)(rule != 0) << column;
        test->signed_numbers |= (uint64_t)((rule & SIGNED) != 0) << column;
        test->fractions |= (uint64_t)((rule & FRACTION) != 0) << column;
        if (rule && (rule & DIGITS) < test->fewest_digits) test->fewest_digits = rule & DIGITS;
    }
}

static PyObject *skip_lines(PyObject *module, PyObject *args) {
    Test test = {.fewest_digits = DIGITS};
    Bytes data;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "y#ccy#ny#", &data, &size, &test.separator, &test.quote, &test.rules,
                          &test.columns, &test.tested, &test.unwanted, &test.unwanted_bytes))
        return NULL;
    if (!size || data[size - 1] != '\n' || !test.unwanted_bytes || test.unwanted[test.unwanted_bytes - 1] != '\n' ||
        test.separator == '\n' || test.tested < 0 || test.tested >= test.columns)
        return PyErr_Format(PyExc_ValueError, "the lines and values must end in line feeds, and have that column");
    fill_tables(&test);
    char *out = PyMem_Malloc(size);
    if (!out) return PyErr_NoMemory();
    Py_BEGIN_ALLOW_THREADS; /* Other threads may be fetching the next chunks. */
    size = copy_others(&test, data, data + size, out);
    Py_END_ALLOW_THREADS;
    PyObject *kept = PyBytes_FromStringAndSize(out, size);
    PyMem_Free(out);
    return kept;
}

/* Arrow's buffers. A text is a view of 16 bytes, which holds it or says where it lies in the heap. */
typedef struct { char *values, *is_valid; } Column;
typedef struct { char *bytes; uint32_t size; } Heap;

static inline void write_view(Bytes text, uint32_t length, Bytes end, char *view, Heap *heap) {
    static const unsigned char KEPT[24] = {255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255};
    uint32_t words[4] = {length}, kept[3];
    if (length > 12) {
        memcpy(words + 1, text, 4), memcpy(heap->bytes + heap->size, text, length);
        words[3] = heap->size, heap->size += length;
    } else if (end - text >= 12) { /* A copy of a fixed length has no branches. */
        memcpy(words + 1, text, 12), memcpy(kept, KEPT + 12 - length, 12);
        for (int at = 0; at < 3; at++) words[at + 1] &= kept[at];
    } else {
        memcpy(view, words, 16), memcpy(view + 4, text, length);
        return;
    }
    for (int at = 0; at < 4; at++) memcpy(view + 4 * at, words + at, 4);
}

static int fill_columns(const Test *test, Bytes at, Bytes end, Column *columns, Heap *heap) {
    for (size_t row = 0; at < end; row++) {
        for (Py_ssize_t index = 0; index < test->columns; index++) {
            if (index && *at++ != test->separator) return 0;
            Bytes start = at;
            Number number = {0};
            unsigned char rule = test->rules[index];
            if (!rule)
                while (test->is_text[*at]) at++;
            else if (!(at = after_number(at, end, rule, &number)))
                return 0;
            Column *column = columns + index;
            if (!column->values) continue;
            if (at == start) column->is_valid[row / 8] &= ~(1 << row % 8);
            if (!rule) {
                write_view(start, at - start, end, column->values + 16 * row, heap);
            } else if (rule & FRACTION) { /* With 15 digits both are exact, so this is the nearest float. */
                double value = (double)(int64_t)number.digits / (double)POWERS[number.decimals & 15];
                ((double *)column->values)[row] = *start == '-' ? -value : value;
            } else {
                ((uint64_t *)column->values)[row] = *start == '-' ? -number.digits : number.digits;
            }
        }
        if (!(at = after_line_end(at))) return 0;
    }
    return 1;
}

static char *append_bytes(PyObject *list, Py_ssize_t size) {
    PyObject *bytes = PyBytes_FromStringAndSize(NULL, size);
    int has_failed = !bytes || PyList_Append(list, bytes);
    Py_XDECREF(bytes);
    return has_failed ? NULL : PyBytes_AsString(bytes);
}

static PyObject *parse(PyObject *module, PyObject *args) {
    Test test = {0};
    Bytes data, is_wanted;
    Py_ssize_t size, flags, rows = 0;
    if (!PyArg_ParseTuple(args, "y#ccy#y#", &data, &size, &test.separator, &test.quote, &test.rules, &test.columns,
                          &is_wanted, &flags))
        return NULL;
    if (!size || size > INT32_MAX || data[size - 1] != '\n' || test.separator == '\n' || flags != test.columns)
        return Py_NewRef(Py_None);
    fill_tables(&test);
    for (Bytes at = data; at < data + size; rows++) at = (Bytes)memchr(at, '\n', data + size - at) + 1;
    PyObject *buffers = PyList_New(0), *result = NULL;
    Column *columns = PyMem_Calloc(test.columns, sizeof *columns);
    Heap heap = {PyMem_Malloc(size)};
    int ok = buffers && columns && heap.bytes;
    for (Py_ssize_t at = 0; ok && at < test.columns; at++)
        if (is_wanted[at] && (ok = (columns[at].is_valid = append_bytes(buffers, (rows + 7) / 8)) &&
                                   (columns[at].values = append_bytes(buffers, rows * (test.rules[at] ? 8 : 16)))))
            memset(columns[at].is_valid, 0xff, (rows + 7) / 8);
    if (ok) {
        Py_BEGIN_ALLOW_THREADS;
        ok = fill_columns(&test, data, data + size, columns, &heap);
        Py_END_ALLOW_THREADS;
        result = ok ? Py_BuildValue("nOy#", rows, buffers, heap.bytes, (Py_ssize_t)heap.size) : Py_NewRef(Py_None);
    } else {
        PyErr_NoMemory();
    }
    Py_XDECREF(buffers), PyMem_Free(columns), PyMem_Free(heap.bytes);
    return result;
}

static PyMethodDef methods[] = {{"skip_lines", skip_lines, METH_VARARGS}, {"parse", parse, METH_VARARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_plain_lines", NULL, -1, methods};

PyMODINIT_FUNC PyInit__plain_lines(void) { return PyModule_Create(&definition); }
