# A cheaper path for prepared writes and lookups

**Problem.** A transaction costs its projection 87 µs in 0.4.0. The floor is 65% of that, and the target 35%. A second, straight path had saved 20 to 28%
in a trial, but it skipped cancels, memory accounting and request ids, and would have had every rule twice. So the aim was to make the one path cheap.

**Result: missed for the plain load.** It takes 9% fewer instructions, and a lookup 3%. A transaction with a request id, a reason and a foreign key takes 36% fewer.
No time was measured.

| In its connection's task, for each request | Before (`43a51edb`) | After the ten changes | After the split too |
|---|--:|--:|--:|
| Plain transaction: instructions | 59,200 | 53,600 | 53,900 |
| `--careful` | 166,300 | 106,200 | 107,200 |
| The same, without ring's SHA-256 | 121,500 | 92,600 | 93,500 |
| Lookup | 44,800 | 43,400 | 43,400 |
| Allocations in the whole process: plain | 45.7 | 33.8 | 35.6 |
| `--careful` | 129.9 | 82.8 | 84.9 |
| Lookup | 30.9 | 30.5 | 30.8 |

## Method

The machine had no performance counters and was busy. So `daybook bench` drove one projection, on one thread and under callgrind, over TLS and from 32 connections,
with one log replica and 20,000 prescriptions. Each figure is from one run of 6 s, or 1,800 to 8,500 requests. No answer was wrong.

```sh
cargo build --release
experiments/cheap-path/prepare target/release/daybook /tmp/daybook
experiments/cheap-path/count /tmp/daybook /tmp/plain 23410 --rate 3000 --connections 32 --auditors 0
python3 experiments/cheap-path/report.py /tmp/plain total 100
```

Add `--careful`, or use `lookups --auditors 32`. What the counts leave out or distort:

- They lack the kernel, waits for memory, and cache lines that threads share. Most readings of the clock become system calls.
- Valgrind hides the SHA instructions, so a block counts as 1,400. The row without them is the fairer one: 23% fewer.
- They include the load tool's probes of the lag, 1 to 2%. The store's part moves by about 1% of the total with the state of its files.
- The baseline is main before this work, not 0.4.0. The binary of 0.4.0 at hand counted 83,800 in `Connection::handle` against 49,300. It has the look of a less optimised build, so it is not used.
- The program crashes under valgrind 3.19 and 3.27 alike, since rustix reads a vDSO that valgrind has unmapped. `prepare` makes a copy that does not.

## The roofline

| A plain transaction cannot do without | Instructions, as it does them today |
|---|--:|
| Reading and writing one TLS record, of which the cipher is half | 7,100 |
| Finding 1.67 keys in the store | 5,400 |
| Parsing 7.6 arguments | 1,900 |
| Decoding and encoding rows, and the entry's body | 2,300 |
| **Together** | **16,700, or 28% of the baseline** |

Of the 87 µs, 23 are the kernel's sockets and wakes, which no change here touches. The target of 30 µs leaves 7 for all the rest.
So it needs fewer system calls and wakes as well as a path near this roofline.

## What each change gained

They were measured in one build, each by the functions that it touches. Those that save allocations overlap a little with the allocator's.

| Change | Where | Before | After |
|---|---|--:|--:|
| The record hashes a statement again only if a plan has converted its arguments | Careful | 21,400 | 0 |
| A statement's shape is hashed once, with its text; no cast is looked up for a typed argument | Careful | 16,900 | 1,100 |
| A session keeps the digest of its role and person | Careful | 8,600 | 300 |
| Setting the id and the reason borrows their text, and searches less | Careful | 6,400 | 3,900 |
| Small buffers begin at their usual size: the record's encoding alone | Careful | 4,500 | 3,200 |
| A write's binding is kept with its plan: making it, and dropping the steps | Plain | 2,300 | 500 |
| A Bind's arguments go into lists of their final size | Plain | 6,400 | 4,500 |
| A transaction whose view is at hand begins without a future | Plain | 750 | 250 |
| A reply that leaves at once sets no timer | All | 2,790 | 2,420 |
| mimalloc's plain calls, where a word's alignment is enough | Each allocation | 57 | 32 |

Arguments that come as text with no declared type, as some drivers send them, are still hashed twice. The load does not send those.

## Splitting `Work`

It had 25 fields and six flags. It has 18 and one.

| Part | Takes the place of | States |
|---|---|---|
| `Transcript` | The steps, how many were seen, the failure, and their memory | A step is seen or held |
| `Current` | `run` and `lent` | Absent, own, lent |
| `Intent` | `tried_to_write` and `may_commit_unheard` | Reads, holds a cursor, writes unheard, writes |
| `Stage` | `is_ending` and `has_failed_output` | Open, output failed, ending |
| `Report` | Two positions, `has_met_lock` and `has_given_position` | A position is unknown, owed or paid |

Adding a statement is now four steps: admit it, ready the run, perform it, follow it. The run is boxed, which costs one allocation.
The split changed the counts by less than the store's part moved between the runs.

## Wrong guesses, and what was not built

**That the transcript is the cost.** All of `Session::add` outside the statements themselves was 12,500 instructions, and that includes the proposal (3,100).
Ending the transaction is 2,800 of the rest. So every transaction still keeps its steps. One that did not would have to read its client's messages again after a conflict,
and `Attempts::propose` needs the run for most of the leader's refusals. The profile is flat: apart from `memcpy`, no function of the connection has 4% by itself.

**That fewer instructions would mean fewer misses.** With 250 connections and callgrind's model of a 32 KiB first level and a 1 MiB second
(`VALGRIND_OPTS=--cache-sim=yes`, and `report.py --events`):

| For each plain transaction | Before | After the ten changes |
|---|--:|--:|
| Instructions | 61,600 | 57,900 |
| Misses of the instruction cache | 4,205 | 4,134 |
| Data misses, first level | 1,617 | 1,538 |
| Data misses, second level | 458 | 432 |

One instruction in 14 misses, since the path is long and almost nothing in it repeats. The model has no prefetcher, so it overstates that.
But it may explain why a profile-guided build [gained 6 to 15%](request-cost.md#options), and it suggests that the plain load's time has fallen by less than its instructions.

**Left as too small,** each 1% or less by the profile: making the twenty empty maps of a transaction only when needed, skipping the cascades' plan for an insert, and copying an updated row's cells in runs.

## Next

1. Clients and links on one thread until that is 80% busy, which saved 10 to 25% in the trial, and a profile-guided build. Both need timings.
2. A connection's state. Copying, and the futures of `Session::add` and the wire, make about 260 of the process's 574 misses of the second level. The async functions pass `Call`, `Order` and
   `Effect` down by value, and each `Box::pin` of a lookup or a command copies its whole future.
3. A lookup's record. Searching the statement's text for passwords takes 3,600 of its 43,400 instructions each time, though the text never changes. Its wait takes 3,200.
4. The lookup's row is cloned twice on its way from the scan to the message.
