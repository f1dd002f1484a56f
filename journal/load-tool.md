# The load tool

`daybook bench` has to offer 250,000 transactions a second from the same 32 cores as 17 nodes, check
every answer, and be fair to PostgreSQL. Every figure here was taken on a 32-core machine shared with
several compilers (load average 7 to 29), in runs of 2 to 10 s. They show sizes, not results. When
they were taken Daybook did not yet answer SQL, so they are against PostgreSQL 18 and against
`experiments/null-server`, which acknowledges everything over TLS and stores nothing.

## Checking without keeping rows

A minute at the target is 15 million writes. Keeping their text would take 3 GB, and a shared map
updated on each acknowledgement would put a lock on the hottest keys. So every row is a pure function
of the seed, the prescription's number, its fill count and the serial of its last change. The hot path
appends 24 bytes for a write and 16 for a row read (its position and a hash). After the round the
acknowledgements are sorted and folded into versions, and each answer is regenerated and compared.
A wrong answer is reported late, which a benchmark can afford.

Writing the checker showed that the specified load checks too little. Auditors choose evenly among 10
million rows, so they almost never read the busy rows, where a lost update is likeliest, and never read
dispensings. Hence the read-back after each round, which samples *writes* and so follows the Zipf law.

Sampling bit me too. To see the checker work end to end I corrupted 20 prescriptions in PostgreSQL's
history and ran 20,000 lookups: no wrong answer. With well over 100,000 rows, only a hit or two was
to be expected. With 1% of rows corrupted it found 221 in 20,657. "Every answer is checked" is not "every
row is checked".

## What the tool costs

The aim was one write, one read and under 3 µs of user CPU a request. The first two hold (`strace`:
20,091 `writev` and 20,004 `recvfrom`). **The third is missed at 3,000 connections.**

| Against | Connections | A second | User µs | System µs |
|---|---|---|---|---|
| PostgreSQL, lookups of one key | 200 | 155,000 | 2.6 | 21.5 |
| Null server, writes | 256 | 400,000 | 3.8 | 9.6 |
| Null server, writes, 8 threads | 3,000 | 250,000 | 8.0 | 15.8 |
| Null server, writes, 10 threads | 3,000 | 250,000 | 8.7 | 17.9 |
| Null server, writes, 10 threads | 3,000 | 25,000 | 23.2 | 38.3 |

I expected making text to be the cost. The profile is flat instead: no function is above 2.3% of
samples, and the top ones are the first to touch a connection's TLS state and buffers. The same code
costs half as much on 256 connections, so I take it to be cache misses. At low rates nearly every request
also pays for waking a thread. Handing each request to the *most* recently used connection would keep
caches warm, on the server as well, but then only a few of the 3,000 pharmacies would ever write. I
kept the honest order.

So 250,000 a second costs the tool 6 to 7 cores, two thirds of it in the kernel (on loopback a send also
pays for delivery). That is more than was budgeted, and a one-machine figure should say so. On 10
threads it held that rate against the null server with a p99 wait of 3.3 ms and a p99 send delay of
0.7 ms. A run on 8 threads had a p99 wait of 446 ms, though noise may explain that. Eight would be
three quarters busy, so the default became a third of the cores.

`epoll_wait` rounds its timeout up to a millisecond, which would be most of the wait at 27 writes a
second, so the loop sleeps on a timer descriptor.

## Choices made by reasoning, not measurement

- **Which pharmacy sends.** Tying each request to a random pharmacy makes 3,000 separate queues. At
  250,000 a second each gets a request every 12 ms, so with 10 ms commits the tool's own queues would
  break the 25 ms limit. A request goes to the longest-idle connection instead. The same code with 64
  connections is PostgreSQL's pooler. The price: a paused projection holds only one request for each of
  its connections, so it shows in the longest wait and the lag, hardly in the p99.
- **Unknown outcomes.** Request ids would settle them, but add a statement and a stored key to every
  write of the measured load, and PostgreSQL has none. Instead each write can be recognised: a dispensing
  by its key, a change by a reference in its directions. Against PostgreSQL, with backends terminated
  three times and a standby crashed under load from two processes, 274 connections were lost, with no
  failed request and no wrong answer in 120,669. A write that commits after the final search would raise
  a false alarm; it cannot hide a wrong answer.
- **Several machines.** Record files and a merge step would need someone to copy files between the
  probes of a search. One leader and a TCP link need nothing. Lanes take turns with serial numbers, and the
  horizon is a formula of the latest position, so machines exchange nothing during a round.
- **Reusing tables.** The tables hold the id of the last round begun, and each round's file names the one
  before. A killed run, a restored copy and a second cluster then all do the right thing with no lock.
- **Audited history starts where the preload ends.** Daybook's preload spans 20,000 positions and
  PostgreSQL's one. Drawing from all of them would make half of Daybook's lookups on fresh tables find
  nothing, which is cheaper.

## The search is only as good as the machine is quiet

On the shared machine a search against PostgreSQL passed probes at 5,812 a second, then failed eight
confirmations as others' builds started, and reported 702. Each line was true. That is why every trial is
printed with the limit that it missed, and why a failed probe is tried twice but a confirmation is not.

## Making it cheaper

On a newer machine, against a real cluster at 180,000 a second, a request cost 14.6 µs. Two thirds was the
kernel, and half was one `writev`, which on loopback delivers the packet and wakes the server too. No function of
the tool's own passed 3%. These are single runs of 3 s on a machine that was also compiling:

| Change | User + system, µs |
|---|---|
| None, 10 threads | 5.0 + 10.1 |
| `send` in place of `writev` | 5.0 + 9.8 |
| ... on 6 threads | 4.0 + 7.9 |
| ... on 4 threads | 3.7 + 8.0, and the lookups' median rose from 4 ms to 10 |

So an open loop takes a fifth of the cores. By the profile, `io_uring` or a record layer of our own might each
save another tenth; neither was built.

A closed loop of lookups is limited by the load machines' network long before the tool: see
[separate-machines.md](separate-machines.md).

## Dispensings

Only their count was checked. The model now keeps the serial of each, for 8 more bytes a version, so the read-back
compares dispensings of every round, including those that have been through merges and cleanup.

## Fair without help

The figures of 0.2.0 needed an allocator setting and a long warm-up, and the tool took longer to start as the history grew. All three had
one cause: it read every version into a model before the round, and freed gigabytes after.

| Option | Why or why not |
|---|---|
| Keep the model in one sorted file, and map it | Each round would rewrite it, and that writing would fall in the next round |
| Check only a sample of the answers | Quick, but "every answer is checked" is the tool's point |
| **Read back only the prescriptions asked about** | Chosen. The rounds' files stay as they were. After a round they are streamed through a bit set of what its answers and its read-back need |

The model also used to notice an impossible write to a row that nobody read. That is now left to two checks that imply it: each write
lands after every position seen before it, and no two share one. The tool never gives memory back, syncs its own file, and its helpers
wait to be asked for their records.

On several machines it took a thread for each core. That split 3,000 connections into 48 pools of 62, and a small pool queues sooner than
a large one at the same use. It now takes a thread for each 12,000 requests a second, and does not nap there, since a nap
only spares servers on the same machine.

**The foreign key** is added and dropped as a run needs it. A second table would have spared the scan, but the careful load would then
have written to a small, new table and the bare one to a large one.

**Changed passwords** follow from the URL's and the pharmacy's number, and a client that is refused tries the other one. So load machines
still exchange nothing during a round. Request ids belong to a role, so with `--logins` a lost write is traced and not sent again.
