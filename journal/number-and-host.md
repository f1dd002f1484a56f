# The number, and the host

**Problem.** Three minutes at 60,000 a second [had missed the limits](lookups-first.md#a-whole-minute-at-60000), though short runs met them at 100,000.

**Wrong guess:** that something periodic, or a late change, made the tail. On a calm host the miss did not come back. Its cause that day is not proved, but on a busy host the ceiling itself fell to 60,000.

All 17 nodes and the load shared 32 virtual cores. Waits are median / slowest 1% in ms. No request failed, and no answer was wrong.

## A calm host

These are of `c8b21bbe`, in an ordinary release build, at 60,000. About ten cores were idle.

| Prescriptions | Seconds | | Cores stolen | Writes | Lookups | Limits |
|--:|--:|---|--:|---|---|---|
| 10 million | 60 | | 0.4 | 6.3 / 13.1 | 3.6 / 7.7 | Met |
| 1 million | 60 | | 0.7 | 6.3 / 15.5 | 3.6 / 8.5 | Met |
| 1 million | 45 | A fixed horizon | 0.1 | 5.2 / 9.9 | 3.1 / 6.2 | Met |
| 1 million | 45 | Data folders in memory | 0.1 | 3.8 / 7.8 | 1.9 / 4.5 | Met |

Each second's waits were set beside each kind of thread's time. Merges come about every 25 s and take two cores for 10 s. They add about 2 ms to the lookups' 1%.

## A busy host

The host took 3 to 6.6 cores, and the guided build saturated at 60,000 to 83,000, where it [gives 165,000](serving.md) on a calm one. 0.4.0 gave 90,000, and answered 40% of the lookups.
Settings took random turns of one second within each run. A figure is the median of 3 to 10 turns, and the host's share differed between them.

| Saturated: thousands a second; the lookups' 1% | First run | Second | Third | Careful, with logins |
|---|---|---|---|---|
| As it is | 60; 255 | 83; 65 | 68; 66 | 56; 59 |
| Locks spin 100 times and then sleep, and never yield | 60; 201 | | | |
| 3,000 times | 62; 170 | 80; 74 | | 59; 67 |
| A crowded projection's links nap for 0.4 ms | 60; 173 | | | |
| Its writers nap for 0.7 ms | 62; 110 | | | |
| Those two | | | 79; 50 | |
| A log replica's links nap for 0.3 ms | 60; 110 | | | |
| All three naps, and 3,000 spins | 64; 126 | 86; 48 | | 60; 52 |
| The leader's batches are 3 ms apart | 59; 190 | | | |
| Stretches up to 192 KiB are applied where they arrive | 63; 138 | | | |

**Locks.** `parking_lot` yields its core after 14 spins. One projection on four shared cores, at 10,000 writes a second, did so 190 times a second, nearly all for the desk's lock. Not yielding showed no clear gain, and was not kept.
It has not been tried on a calm host.

**Naps** were ahead again, [as before](gathering.md#a-whole-minute), and are still not kept. A projection counts as crowded from 24 waiting writes, which 64 clients in a closed loop reach on an idle machine,
and each of their steps would then wait for a nap. They need a sign that cores are short, such as the threads' waits for one.

## What is still missed

For the writes alone at 100,000, serving took 97 µs a transaction against 0.4.0's 121 on that host, which is 81% where 65% is wanted. Saturation was 0.93 times 0.4.0's.

| Of a writers' thread, on a busy machine | Main job | Careful, with logins |
|---|--:|--:|
| Sending and receiving, with TLS | 37% | 33% |
| Running the writes, with their searches of the store | 20% | 18% |
| Of that, the foreign key's search | | 5% |
| The request's fingerprint, search and record | | 6% |
| Freeing the transaction | 4% | 3% |

A careful dispense finds its prescription twice, for the key and for the `UPDATE`. Remembering it would save at most 3%, and was not built.
The guided build's load now has logins too, so that their code is not laid out as cold. That was not timed by itself.

## Clients that only read

Two changes were kept. These turns were on a machine that other work kept busy, with one projection.

| Lookups a second | 1 client | 64 |
|---|--:|--:|
| As it was | 881 | 25,812 |
| **A ring waits only for a log that writes often** | 944 | 25,838 |
| And readers have no thread of their own; one; two; four | | 20,612; 25,672; 32,298; 33,100 |

After any write of the log, the rings waited for the next for 5 ms. The readers' own batches make such writes, five or more times a second, and no next one comes.

Readers stayed on one thread, since it was under three quarters busy. But each sync lets many go together, who then queue for it. **So they now get another at half busy.**

On the busy host, four turns each showed nothing beyond the noise: every setting gave 25,000 to 33,000 for 64 clients, with the old ring highest and the new lowest.
