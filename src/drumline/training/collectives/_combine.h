/* Combines two vectors, for `_loop.c` and `relay/_turns.c`. */
#include <stdint.h>
#include <string.h>

enum { SUM, MIN, MAX };
enum { FLOAT32, FLOAT64, INT64 };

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
