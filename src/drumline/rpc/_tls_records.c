/* The records of a TLS 1.3 connection (RFC 8446, section 5). See journal/encryption.md.
 *
 * As with the kernel's TLS, OpenSSL does the handshake, and the records are framed outside it. The
 * `cryptography` package does the arithmetic. `_tls_records.pyi` has the contracts.
 */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030b0000
#include <Python.h>
#include <errno.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>

enum { HEADER = 5, TAG = 16, NONCE = 12, MOST_TEXT = 1 << 14 };
enum { OVERHEAD = HEADER + 1 + TAG };     /* The one byte is the record's type, which follows its text. */
enum { BATCH_TEXT = 7 * MOST_TEXT };      /* For one system call. With more, malloc would map fresh pages. */
enum { MOST_BUFFERS = 256 };
enum { HANDSHAKE = 22, DATA = 23 };
static const char KEY_UPDATE[] = {24, 0, 0, 1, 0};

/* Functions here return a count, or minus an error's number, or this if a Python exception is set. */
enum { RAISED = -100000 };

typedef struct { char *start; size_t at, end; } Bytes; /* Freed when drained, so that an idle socket has none. */
typedef struct { PyObject *keys, *crypt_into; unsigned char iv[NONCE]; uint64_t number, forks; int busy; } Direction;
typedef struct {
    PyObject_HEAD
    Direction own, peer;
    unsigned long long records_per_key;
    Bytes unsent, arrived, unread; /* Sealed records; records that are not yet opened; text with no room. */
    size_t unsent_text;
    int damaged;
} Cipher;

/* A forked child inherits keys and record numbers. If it sealed a record too, a nonce would be used twice. */
static uint64_t forks;
static void count_fork(void) { forks++; }

static size_t least(size_t a, size_t b) { return a < b ? a : b; }
static size_t held(const Bytes *bytes) { return bytes->end - bytes->at; }
static size_t sealed_size(size_t text) { return text + (text + MOST_TEXT - 1) / MOST_TEXT * OVERHEAD; }

/* Moves what is held to the start of a block of at least that size. */
static int reserve(Bytes *bytes, size_t size) {
    size_t count = held(bytes);
    char *start = malloc(size > count ? size : count + 1);
    if (!start) return -ENOMEM;
    if (count) memcpy(start, bytes->start + bytes->at, count);
    free(bytes->start);
    *bytes = (Bytes){start, 0, count};
    return 0;
}

static void free_if_drained(Bytes *bytes) {
    if (!held(bytes)) free(bytes->start), *bytes = (Bytes){0};
}

/* The caller's buffers, as one run of bytes. */

typedef struct { Py_buffer *view; size_t at, left; } Cursor;

/* How many bytes lie together at the cursor. */
static size_t contiguous(Cursor *cursor) {
    while (cursor->left && cursor->at == (size_t)cursor->view->len) cursor->view++, cursor->at = 0;
    return cursor->left ? cursor->view->len - cursor->at : 0;
}

static char *place(const Cursor *cursor) { return (char *)cursor->view->buf + cursor->at; }
static void skip(Cursor *cursor, size_t count) { cursor->at += count, cursor->left -= count; }

static size_t copy(Cursor *cursor, char *other, size_t most, int into_cursor) {
    size_t total = 0, count;
    for (; (count = least(contiguous(cursor), most - total)); total += count, skip(cursor, count))
        into_cursor ? memcpy(place(cursor), other + total, count) : memcpy(other + total, place(cursor), count);
    return total;
}

/* Keys. */

/* Takes over the reference to `keys`, which is NULL if making them raised. */
static int use_keys(Direction *way, PyObject *keys, const char *method) {
    PyObject *iv = keys ? PyObject_GetAttrString(keys, "iv") : NULL;
    PyObject *crypt_into = iv ? PyObject_GetAttrString(keys, method) : NULL;
    int ok = crypt_into && PyBytes_Size(iv) == NONCE;
    if (ok) memcpy(way->iv, PyBytes_AsString(iv), NONCE), way->number = 0;
    Py_XDECREF(iv), Py_XDECREF(way->keys), Py_XDECREF(way->crypt_into);
    way->keys = keys, way->crypt_into = crypt_into;
    if (!ok && !PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, "the IV has the wrong size");
    return ok ? 0 : RAISED;
}

static int update_keys(Direction *way, const char *method) {
    return use_keys(way, PyObject_CallMethod(way->keys, "successor", NULL), method);
}

/* Encrypts or decrypts the body of the next record. Each call takes a nonce of its own. */
static int crypt_body(Direction *way, char *header, char *from, size_t from_size, char *to, size_t to_size) {
    if (!way->crypt_into) return -EBADMSG; /* A key update failed. */
    if (way->forks != forks) return -ENOTCONN;
    char nonce[NONCE];
    memcpy(nonce, way->iv, NONCE);
    for (uint64_t at = NONCE - 1, number = way->number++; number; at--, number >>= 8) nonce[at] ^= number & 0xff;
    PyObject *a = PyBytes_FromStringAndSize(nonce, NONCE), *b = PyMemoryView_FromMemory(from, from_size, PyBUF_READ);
    PyObject *c = PyBytes_FromStringAndSize(header, HEADER), *d = PyMemoryView_FromMemory(to, to_size, PyBUF_WRITE);
    PyObject *done = a && b && c && d ? PyObject_CallFunctionObjArgs(way->crypt_into, a, b, c, d, NULL) : NULL;
    Py_XDECREF(a), Py_XDECREF(b), Py_XDECREF(c), Py_XDECREF(d), Py_XDECREF(done);
    return done ? 0 : RAISED;
}

/* Sending. */

/* `text` needs room for one byte more. */
static int seal_record(Cipher *self, char *text, size_t size, char type, Bytes *out) {
    char *record = out->start + out->end;
    size_t body = size + 1 + TAG;
    memcpy(record, (char[]){DATA, 3, 3, body >> 8, body & 0xff}, HEADER);
    text[size] = type;
    out->end += HEADER + body;
    return crypt_body(&self->own, record, text, size + 1, record + HEADER, body);
}

static size_t room_to_seal(size_t text) { return sealed_size(text) + sizeof KEY_UPDATE + OVERHEAD; }

static int seal(Cipher *self, Cursor *source, size_t size, Bytes *out) {
    char text[MOST_TEXT + 1];
    int error = 0;
    /* Only in front of data: alone, it would make an idle socket readable. */
    if (size && self->own.number >= self->records_per_key) {
        memcpy(text, KEY_UPDATE, sizeof KEY_UPDATE);
        error = seal_record(self, text, sizeof KEY_UPDATE, HANDSHAKE, out);
        if (!error) error = update_keys(&self->own, "encrypt_into");
    }
    for (size_t count; !error && (count = copy(source, text, least(size, MOST_TEXT), 0)); size -= count)
        error = seal_record(self, text, count, DATA, out);
    return error;
}

static ssize_t call_kernel(int fd, char *start, size_t size, int sending) {
    for (;;) {
        PyThreadState *thread = PyEval_SaveThread();
        ssize_t count = sending ? send(fd, start, size, MSG_NOSIGNAL) : recv(fd, start, size, 0);
        if (count < 0) count = -errno;
        PyEval_RestoreThread(thread);
        if (count != -EINTR) return count;
        if (PyErr_CheckSignals()) return RAISED;
    }
}

static ssize_t send_some(Cipher *self, int fd, Cursor *source) {
    Bytes *unsent = &self->unsent;
    ssize_t result = 0;
    if (!held(unsent)) {
        self->unsent_text = least(source->left, BATCH_TEXT);
        if (!(result = reserve(unsent, room_to_seal(self->unsent_text))))
            result = seal(self, source, self->unsent_text, unsent);
        if (result) unsent->end = 0; /* It may hold memory that was never written. */
    }
    while (held(unsent) && (result = call_kernel(fd, unsent->start + unsent->at, held(unsent), 1)) >= 0)
        unsent->at += result;
    free_if_drained(unsent);
    return result < 0 ? result : (ssize_t)self->unsent_text;
}

/* Receiving. */

/* The size of the first record, if its header is in. */
static size_t record_size(const Bytes *arrived) {
    if (held(arrived) < HEADER) return 0;
    const unsigned char *header = (unsigned char *)arrived->start + arrived->at;
    return HEADER + (header[3] << 8 | header[4]);
}

/* Returns the size of the text. `text` needs room for one byte more. */
static ssize_t open_record(Cipher *self, char *record, size_t size, char *text) {
    int error = crypt_body(&self->peer, record, record + HEADER, size + 1 + TAG, text, size + 1);
    if (error) return PyErr_Clear(), -EBADMSG;
    if (text[size] == DATA) return size;
    if (text[size] != HANDSHAKE || size != sizeof KEY_UPDATE || memcmp(text, KEY_UPDATE, size)) return -EBADMSG;
    return update_keys(&self->peer, "decrypt_into");
}

static size_t drain_unread(Cipher *self, Cursor *target) {
    size_t count = copy(target, self->unread.start + self->unread.at, held(&self->unread), 1);
    self->unread.at += count;
    free_if_drained(&self->unread);
    return count;
}

/* Opens each whole record that has arrived, in place in the target where it fits. */
static ssize_t open_arrived(Cipher *self, Cursor *target) {
    Bytes *arrived = &self->arrived;
    size_t room = target->left;
    for (size_t size; target->left && (size = record_size(arrived)); arrived->at += size) {
        char *record = arrived->start + arrived->at;
        ssize_t count = -EBADMSG;
        if (record[0] == DATA && size >= OVERHEAD && size <= MOST_TEXT + OVERHEAD) {
            if (size > held(arrived)) break;
            size_t text = size - OVERHEAD;
            if (contiguous(target) > text) {
                if ((count = open_record(self, record, text, place(target))) > 0) skip(target, count);
            } else if (!(count = reserve(&self->unread, text + 1))) {
                if ((count = open_record(self, record, text, self->unread.start)) > 0) self->unread.end = count;
                drain_unread(self, target);
            }
        }
        if (count < 0) return self->damaged = 1, count;
    }
    return room - target->left;
}

static ssize_t receive_some(Cipher *self, int fd, Cursor *target) {
    Bytes *arrived = &self->arrived;
    if (self->damaged) return -EBADMSG;
    if (held(&self->unread)) return drain_unread(self, target);
    ssize_t result = 0;
    while (!result && target->left) {
        /* The target's bytes take at least this much on the wire, so no later record is read with them. */
        size_t wanted = sealed_size(least(target->left, BATCH_TEXT));
        if (record_size(arrived) > wanted) wanted = record_size(arrived);
        if ((result = reserve(arrived, wanted))) break;
        if ((result = call_kernel(fd, arrived->start + arrived->end, wanted - least(wanted, arrived->end), 0)) <= 0) break;
        arrived->end += result;
        result = open_arrived(self, target);
    }
    free_if_drained(arrived);
    return result;
}

/* The module. */

static PyObject *to_exception(ssize_t error) {
    if (error != RAISED) errno = -error, PyErr_SetFromErrno(PyExc_OSError);
    return NULL;
}

/* The GIL is released in the middle of a call, so a second caller must be kept from the same buffers. */
static int enter(Direction *way) {
    if (way->busy) return PyErr_SetString(PyExc_RuntimeError, "two threads use one end of a connection"), 0;
    return way->busy = 1;
}

static PyObject *py_move(Cipher *self, PyObject *args) {
    int fd, sending, count = 0;
    PyObject *buffers, *item;
    if (!PyArg_ParseTuple(args, "ipO", &fd, &sending, &buffers) || !(buffers = PyObject_GetIter(buffers))) return NULL;
    Py_buffer views[MOST_BUFFERS];
    Cursor cursor = {views, 0, 0};
    while (count < MOST_BUFFERS && cursor.left <= BATCH_TEXT && (item = PyIter_Next(buffers))) {
        int failed = PyObject_GetBuffer(item, &views[count], sending ? PyBUF_SIMPLE : PyBUF_WRITABLE);
        Py_DECREF(item);
        if (failed) break;
        if (views[count].len) cursor.left += views[count++].len;
        else PyBuffer_Release(&views[count]);
    }
    Py_DECREF(buffers);
    Direction *way = sending ? &self->own : &self->peer;
    ssize_t result = RAISED;
    if (!PyErr_Occurred() && enter(way)) result = (sending ? send_some : receive_some)(self, fd, &cursor), way->busy = 0;
    while (count) PyBuffer_Release(&views[--count]);
    return result == RAISED ? NULL : PyLong_FromSsize_t(result);
}

/* Ends a call that has filled `size` bytes of `array`, or failed. */
static PyObject *finish(Direction *way, PyObject *array, ssize_t size) {
    way->busy = 0;
    if (size >= 0 && !PyByteArray_Resize(array, size)) return array;
    Py_XDECREF(array);
    return to_exception(size < 0 ? size : RAISED);
}

static PyObject *py_encrypt(Cipher *self, PyObject *text) {
    Py_buffer view;
    if (PyBytes_AsStringAndSize(text, (char **)&view.buf, &view.len) || !enter(&self->own)) return NULL;
    PyObject *array = PyByteArray_FromStringAndSize(NULL, room_to_seal(view.len));
    Bytes out = {array ? PyByteArray_AsString(array) : NULL, 0, 0};
    int error = array ? seal(self, &(Cursor){&view, 0, view.len}, view.len, &out) : RAISED;
    return finish(&self->own, array, error ? error : (ssize_t)out.end);
}

static PyObject *py_decrypt(Cipher *self, PyObject *data) {
    char *start;
    Py_ssize_t size;
    if (PyBytes_AsStringAndSize(data, &start, &size) || !enter(&self->peer)) return NULL;
    Py_ssize_t total = held(&self->arrived) + size;
    PyObject *array = PyByteArray_FromStringAndSize(NULL, total);
    ssize_t result = !array ? RAISED : self->damaged ? -EBADMSG : reserve(&self->arrived, total);
    if (!result) {
        memcpy(self->arrived.start + self->arrived.end, start, size);
        self->arrived.end = total;
        Py_buffer view = {.buf = PyByteArray_AsString(array), .len = total};
        result = open_arrived(self, &(Cursor){&view, 0, total});
        free_if_drained(&self->arrived);
    }
    return finish(&self->peer, array, result);
}

static PyObject *py_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *own, *peer;
    Cipher *self = (Cipher *)PyType_GenericAlloc(type, 0);
    if (self) self->own.forks = self->peer.forks = forks;
    if (self && (!PyArg_ParseTuple(args, "OOK", &own, &peer, &self->records_per_key) ||
                 use_keys(&self->own, Py_NewRef(own), "encrypt_into") ||
                 use_keys(&self->peer, Py_NewRef(peer), "decrypt_into")))
        Py_CLEAR(self);
    return (PyObject *)self;
}

static void py_dealloc(Cipher *self) {
    PyObject *type = (PyObject *)Py_TYPE((PyObject *)self);
    Py_XDECREF(self->own.keys), Py_XDECREF(self->own.crypt_into);
    Py_XDECREF(self->peer.keys), Py_XDECREF(self->peer.crypt_into);
    free(self->unsent.start), free(self->arrived.start), free(self->unread.start);
    PyObject_Free(self);
    Py_DECREF(type);
}

static PyMethodDef methods[] = {
    {"move", (PyCFunction)py_move, METH_VARARGS}, {"encrypt", (PyCFunction)py_encrypt, METH_O},
    {"decrypt", (PyCFunction)py_decrypt, METH_O}, {NULL},
};
static PyType_Slot slots[] = {{Py_tp_new, py_new}, {Py_tp_dealloc, py_dealloc}, {Py_tp_methods, methods}, {0}};
static PyType_Spec spec = {"drumline.rpc._tls_records.Cipher", sizeof(Cipher), 0, Py_TPFLAGS_DEFAULT, slots};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_tls_records", NULL, -1};

PyMODINIT_FUNC PyInit__tls_records(void) {
    if (pthread_atfork(NULL, NULL, count_fork)) return PyErr_NoMemory();
    PyObject *module = PyModule_Create(&definition), *type = module ? PyType_FromSpec(&spec) : NULL;
    if (!type || PyModule_AddObjectRef(module, "Cipher", type)) Py_CLEAR(module);
    Py_XDECREF(type);
    return module;
}
