/* Combines vectors, for `_loop.c`, `_pieces.c` and `relay/_turns.c`. */
#include <stdint.h>
#include <string.h>

enum { SUM, MIN, MAX };
enum { FLOAT32, FLOAT64, INT64 };

static Py_ssize_t width_of(int dtype) { return dtype == FLOAT32 ? 4 : 8; }

/* A NaN wins, as in NumPy, and integers wrap. The vectors need not be aligned. */

#define EACH(type, expression) \
    _Pragma("GCC ivdep") /* `out` is one of the inputs, or apart from both. */ \
    for (Py_ssize_t at = 0; at < bytes; at += sizeof(type)) { \
        type a, b; \
        memcpy(&a, lower + at, sizeof a), memcpy(&b, upper + at, sizeof b); \
        a = (expression); \
        memcpy(out + at, &a, sizeof a); \
    }
#define BY_OP(type, sum_type) \
    if (op == SUM) { EACH(sum_type, a + b) } \
    else if (op == MIN) { EACH(type, a <= b || a != a ? a : b) } \
    else { EACH(type, a >= b || a != a ? a : b) }

static void combine(int op, int dtype, const char *lower, const char *upper, char *out, Py_ssize_t bytes) {
    if (dtype == FLOAT32) { BY_OP(float, float) }
    else if (dtype == FLOAT64) { BY_OP(double, double) }
    else { BY_OP(int64_t, uint64_t) }
}

enum { BLOCK_BYTES = 4096, MOST_DEPTH = 16 };

/* Block by block, so that partial sums stay in the nearest cache, and the vectors are only read. */
static int combine_tree(int op, int dtype, const int64_t *steps, Py_ssize_t count, const Py_buffer *vectors,
                        Py_ssize_t start, const Py_buffer *out) {
    char partial[MOST_DEPTH][BLOCK_BYTES];
    const char *stack[MOST_DEPTH];
    for (Py_ssize_t at = 0; at < out->len; at += BLOCK_BYTES) {
        Py_ssize_t bytes = out->len - at < BLOCK_BYTES ? out->len - at : BLOCK_BYTES, depth = 0;
        for (const int64_t *step = steps; step < steps + count; step++) {
            if (*step >= 0 ? depth == MOST_DEPTH || *step > vectors->len - out->len - start : depth < 2) return -1;
            if (*step >= 0) {
                stack[depth++] = (const char *)vectors->buf + *step + start + at;
                continue;
            }
            char *sum = step == steps + count - 1 ? (char *)out->buf + at : partial[depth - 2];
            combine(op, dtype, stack[depth - 2], stack[depth - 1], sum, bytes);
            stack[--depth - 1] = sum;
        }
        if (depth != 1) return -1;
        if (count == 1) memcpy((char *)out->buf + at, stack[0], bytes);
    }
    return 0;
}
