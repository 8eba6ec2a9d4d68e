# Encryption: TLS from the token, with records framed outside OpenSSL

Up to 0.2.0, a connection proved the token when it opened and then went on in plain text. S3 keys, rows and gradients
could be read on the network. The aim was standard TLS on everything that leaves a host, with no set-up beyond the
token, for under 5% of the nightly job. [The manual](../docs/deployment.md#security) describes the result.

## One certificate, made from the token

Python's `ssl` has pre-shared keys only from 3.13. So every process derives one Ed25519 key and certificate from the token,
and trusts only that. There is nothing to distribute, renew or match with a host name. The key is never in a file.

The opt-out is a prefix of the token, because the token is the one setting that every host already has to share. With a
flag on each process, a forgotten flag would leave a cluster half encrypted, or need a negotiation that the network could
interfere with. At first a mismatch was reported as a token of another cluster. The refusal now names the setting.

## What a record costs

The kernel that we measured on has no TLS of its own, so the work is in the process. All figures are from one AMD EPYC
virtual machine that was running other work, with Python 3.11 on OpenSSL 3.0.

| Encrypting and decrypting a record of 16 KB, in memory | CPU, µs |
|---|---|
| The standard library's `ssl`, over memory buffers | 8.4 |
| AES-256-GCM alone in that OpenSSL, at the 4.8 GB/s of `openssl speed` | 6.8 |
| pyOpenSSL, over memory buffers. A record of 100 bytes takes 4.0 | 7.0 |
| **AES-256-GCM of the `cryptography` package, which brings OpenSSL 4: the roofline** | **2.5** |
| Its AES-128-GCM | 2.3 |

We had expected the waste to be in copies and system calls, and planned to call the system's OpenSSL from C. The second row
ruled that out: four fifths of the time was the old library's arithmetic. pyOpenSSL has the new library, but its cost for each
call takes the gain back.

So we do what the kernel's TLS does. OpenSSL makes the handshake and checks the certificates, its key log gives the traffic
secrets, and the records are framed outside it.

The table has the time to send a frame of a collective and receive it, in one thread over loopback, in µs. Each figure is
the best of seven batches of 500, and a range covers three alternating runs.

| | 64 bytes | 42 KB | 256 KB |
|---|---|---|---|
| Plain text | 6.0 | 7.4 | 29 |
| Plain text plus the roofline | 6.9 | 14 | 69 |
| Records by `ssl` (f6ddd6b) | 13.5–13.9 | 38–39 | 197–211 |
| Records framed in Python (dd6120f) | 13.5–13.6 | 27–28 | 125–133 |
| **Records framed in C (0053843)** | **8.0–11.1** | **17–18** | **86–93** |

We meant to stop at the Python version. But between namespaces it still made a training step of four workers 0.58 ms long
against 0.47, about three times what the table predicts, probably because the model's arithmetic leaves the caches cold. In C
the step is 0.47 ms against 0.45. The sender copies a record's text once, because the record's type must follow it,
and sends up to seven records in one call. The receiver decrypts straight into the caller's buffer where the record fits.

### What this costs elsewhere

- **The framing is our code:** nonces, lengths and key updates. The tests have OpenSSL read and write our records under all three
  cipher suites and across key updates, and feed in changed, replayed, reflected, short and long records. They also passed
  once under the address and undefined-behaviour sanitizers. Padded records are refused, since no peer of ours sends them.
- **A second reader found what those tests had not:** a forked child inherited the key and the record number, so parent and child could
  have sealed two records with one nonce. A cipher now refuses to work in any process but the one that made it.
- **A node that encrypts is 14 MB larger,** 43 against 29, because it loads `cryptography`. A cluster on loopback does not.
- **A handshake by `ssl` took 4.5 ms of CPU for both ends, against 3.4 to 3.9** with records by `ssl` too. Four fifths of it was
  inside OpenSSL, which was [replaced later](#handshakes). An idle connection holds 7 KB at each end, against 26.
- `cryptography` must be 47 or later, for `encrypt_into`. pyOpenSSL raises that to 49.

## Handshakes

On 32 machines of 4 cores, the nightly job's first step came after 6.7 to 8.4 s, against 3.8 to 4.4 in 0.2.0. We suspected
handshakes, the placement's samples, compression and a cold start. The same code with the opt-out was as quick as 0.2.0, which left
the first. A timeline of the tasks showed the loss in each executor's first task of a stage, and not in the later ones.

A shuffle there opens about 4,000 connections. Each node's event loop accepts 128 of them one after another, and the driver
makes or accepts about 700 before the first step. On those machines a handshake took 4.2 to 4.5 ms of CPU at *each* end,
twice what we had documented.

| A handshake | CPU at each end, ms | Verdict |
|---|---|---|
| `ssl` on the system's OpenSSL 3.0 | 3.2 to 3.3, and 4.2 to 4.5 with our part | Before |
| The same without the caller's certificate | 2.0 to 2.3 | Too little gain for a second way to prove the token |
| Resumed sessions | Not built | Nearly all of these connections are a pair's first |
| Our own handshake with a pre-shared key | Not built | The checks of a handshake should stay a library's |
| **pyOpenSSL, on the OpenSSL that `cryptography` brings** | 1.0 to 1.2 with our part | Chosen (568f8c1) |

We had passed over pyOpenSSL for its cost on each record, which does not apply to a handshake. It also takes keys from memory and
gives secrets to a callback, so two pipes went. It agrees on keys with X25519MLKEM768. P-256 would save the caller about 0.25 ms, and
was not taken. The price is a dependency that bounds the version of `cryptography`.

| 17 GB of logs on 32 machines | 0.2.0 | By `ssl` | By pyOpenSSL | Opted out |
|---|---|---|---|---|
| Preprocessing, s | 3.4, 3.7 | 5.4, 5.5, 5.5, 6.6 | 4.1, 4.1, 4.2 | 3.1, 3.3, 3.5 |
| An executor's first read of the shuffle, with its task, s | 0.37 | 1.2 to 1.5 | 0.49 to 0.58 | 0.27 to 0.28 |

A worker also dialled the driver for each import. It now keeps one connection for imports and other calls. This job imports one
module in each worker, so that saves 128 handshakes, and its gain was not isolated. A forked worker's first handshake takes about 7 ms more
than its second. A rehearsal in the parent saved half of that in a trial, which was too little to keep.

## The whole job

On a quiet host, with 8 GB, 16 workers and 6 epochs between namespaces, alternating runs took 20.7, 20.3, 20.7 and 17.8 s with the opt-out,
and 19.9, 21.7, 20.5 and 20.3 s encrypted. The ratio is 0.99 by medians and 1.04 by means. **That is within the target of 5%, but four pairs
this noisy do not prove it.** The all-reduce alone took 283 to 319 µs against 140 to 194, which the median steps did not show.
The command was `python -m benchmarks.network.encryption --size host --epochs 6 --rounds 4`.

The earlier runs, below, had handshakes by `ssl`. They alternated, and each size ended with the same weights either way. Times are in seconds.

| The nightly job | Opted out | Encrypted |
|---|---|---|
| 0.25 GB and 4 workers, between namespaces | 4.00, 3.38, 3.33, 3.37, 3.42 | 3.70, 3.49, 3.86, 3.82, 3.78 |
| The same, with records framed in Python, on a busier host | 3.38, 5.59 | 4.50, 6.70 |
| 8 GB and 16 workers, between namespaces, with a load of up to 65 on 32 cores | 109, 66, 30 | 77, 41 |
| 0.25 GB and 8 workers on 4 machines of 2 cores | 9.10, 8.78, 8.66, 9.23 | 10.02, 10.11, 9.59, 9.42 |
| Minutes earlier on those machines, with records by `ssl` | 9.45, 9.17, 8.49, 9.11 | 9.69, 10.02, 9.90, 9.32 |
| In the same rounds, with records framed in Python | The same runs | 9.34, 9.03, 9.52, 9.51 |

The small job between namespaces takes 12% longer. Its steps explain about a third of that. We suspect handshakes and the program's
start for the rest, but did not separate them. The full-size runs show only that other work on the host mattered far more than
encryption. That job sends 66 GB, which at 0.24 s for each GB is 16 s of CPU time, or 0.5 to 1 s if it is spread over 16 to 32 cores.
That is arithmetic, not a measurement.

On real machines, the three ways of making records cannot be told apart: the C version's runs were no faster than the others'.
A step there takes 2 ms, most of it waiting for the network. We kept C for its lower CPU time, which a hub pays once for each member.

## The capture test failed for the wrong reason

The test that looks for marked values on the switch also runs with the opt-out, where it must find them all. It sometimes missed
the shuffled row, which we put down to one node doing the whole of a small shuffle. The encrypted half would then have passed without
showing anything. Now the shuffle's tasks wait until they have run on two nodes.
