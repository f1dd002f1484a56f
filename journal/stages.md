# Stages on threads, or inline

**Problem.** In 0.2.0 one thread did all of a log replica's work, and it was the busiest in the cluster. The plan was a thread
that only orders, with sockets, decoding and compression on others. That was built first. On five, twelve and eight virtual
machines of 4 cores it then acknowledged about 165,000 a second, against 114,000 to 143,000 for 0.2.0, with no log thread above 40%.

The scheduler's own counters showed what the stages cost. Each of the leader's threads waited for a core about as long as it ran, though the
machine was a third idle. A commit passed through five such waits.

| The leader, at 169,000 a second | Running, % of a core | Waiting for a core |
|---|--:|--:|
| Two socket threads | 52 | 85 |
| The core | 33 | 34 |
| Compression | 19 | 22 |
| Writes | 16 | 22 |

## Method

These machines' speed drifts by more in a minute than most of the effects. So an experimental build read its settings from a file, and every node switched
to the next line each 4 s by its own clock. A figure is the median of **two or three seconds** of one run. Compare only within a table. Waits are in ms.
*Commit* is the mean time on the leader from closing a batch to committing it.

## Two socket threads

| Offered 300,000 | Acknowledged | Commit |
|---|--:|--:|
| Stages on threads | 168,810 | 4.7 |
| The same, and the sending thread encrypts and writes to the socket itself | 157,903 | 5.5 |
| That, with every stage inline | 149,417 | 4.9 |
| Sending directly, with the socket threads and the core spinning for work | 139,834 | 6.0 |

**Wrong conclusion:** that inline loses. With two socket threads each wakes the other, and they take turns at the core's lock.

## One socket thread

| | Offered 300,000: acknowledged | Commit | Busiest thread, % | At 120,000: write median / 1% | Commit |
|---|--:|--:|--:|--:|--:|
| Stages on threads | 172,379 | 4.8 | 47 | 13.4 / 30.5 | 3.6 |
| Every stage inline | 183,443 | 3.4 | 72 | 10.6 / 24.7 | 2.6 |
| Inline but for compression | 185,997 | 3.0 | 62 | 12.4 / 29.4 | 3.5 |

**Chosen:** one socket thread, which steps the core itself while the steps take under half of the time ([later a fifth](tails.md)), and compresses batches under 48 KiB. That
is the second row at 120,000 and the third at the ceiling. The stages remain for what is beyond: a faster network, and large entries.
So the busiest thread costs more for a transaction than it need, about 3.4 µs against 2.0, and the cluster is quicker for it.

The design with two socket threads is commit `0e88bc6`.

## What one socket thread broke

The test that commits 60 MB without an election failed, and had now and then before. A task that timed its own sleeps found four causes.

| Cause | Cure |
|---|---|
| While a large proposal was decoded the leader heard nobody, and resigned | Decoding is announced like other large work |
| One read took up to 32 MB, since TLS goes on while there is room: 250 ms with cold pages | Reads of 256 KiB, and each link gives way after a megabyte |
| The buffer could be copied whole, to make room for the frame's last read | The room is made at the start |
| Sharing the thread stretched round trips, and the followers found the leader slow | A large frame is announced while it arrives |

It then passed ten times in ten, on a machine with a load average of 40 to 60.
The experimental build, with the other losing designs, is `experiments/live-settings/settings.patch` applied to `aa4a08f`. Each line of `settings.txt` is pairs such as `7=1 9=1`:

| Settings | Change |
|---|---|
| 0, 1, 14 | Proposals: batches out; the longest gap in µs; leave on the leader's word |
| 2, 15 | The leader's gap in µs; batches out |
| 4, 5, 6, 7 | What runs inline: µs of each tick, bytes to compress, bytes of input; socket threads |
| 9, 12 | Write to the socket from the sending thread; flush proposals from a client's thread |
| 10, 11; 13, 18, 19 | Spinning; naps in µs |
