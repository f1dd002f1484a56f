# One runtime, from `session` down

**Problem.** The simulator stops below SQL, and nearly every bug of 0.4.0 was above that line. Sessions read clocks, set timers, started threads
and drew random numbers directly, in about 100 places in seven crates. Statements also block: on a record's commit, a slow client, an identity
value or an answer from the log. Run inline on one thread, each of those would deadlock.

## How code reaches it

| Option | Judged by | Verdict |
|---|---|---|
| A parameter, or a field of `Engine` | The users include `Interrupt::new`, a password's salt and `WaitBudget`, which have no engine in reach | Not built. Most signatures between would change |
| tokio's paused clock, or a replacement of tokio by `cfg` | tokio does not order blocking threads. A replacement needs a second build, so the binary that is tested would not be the one that ships | Not built |
| A trait behind a thread-local, with the machine's own as the default | Interrupts and memory accounts already work so | Built. Most files changed only their imports |

The price is one thread-local read for each clock reading, and one allocation for each timer. A timeout makes its timer only once its future has
returned pending. `first` replaces `select!`, which picks at random.

## Blocking

Each job gets a real thread, and a turn is handed from the scheduler to one thread and back. That keeps thread-locals right with no change to the
code that blocks. A task that blocks runs the scheduler again inside itself.

The three ways to block (`pollster`, tokio's `Handle::block_on` and a loop of our own) became one. It has a flag for each wait, since waits nest and an
inner one can take the thread's park token. It also turns tokio's budget off: a task that has used that up is woken only once its thread is back.

An identity's block was the one ordinary lock found held across a wait with rivals, and is now one of tokio's.

## What failed

The first run of SQL on it spun for ten minutes. `pg_sleep` waits until its time has *passed*, and at exactly that time it waited for zero, again
and again, while the simulated clock stood still. Mending that loop would have left its kind. So every simulated wait takes at least a microsecond.

I expected hash maps, whose seeds differ in each process and instance, to break the traces. In eight seeds of six racing sessions they did not. That is
no proof: they are not seeded, and a wider workload may find one whose order shows.

## What it cost

The main job on 5 + 12 processes and 32 cores (AMD EPYC), with a million prescriptions: `scripts/benchmark --rates '25000 300000' --seconds 12 ladder cost`, the two
builds in turn. The second has the runtime and also that day's fixes, so the runtime was not timed by itself. No request failed, and no answer was wrong.

| | 0.4.0 (`4021efe`) | `82bc2ab` |
|---|---|---|
| At 25,000: writes' slowest 1%, ms | 9.41, 5.39, 5.50 | 5.97, 5.89, 5.79 |
| Lookups' median, ms | 4.27, 4.04, 4.21 | 4.45, 4.41, 4.36 |
| Lookups' slowest 1%, ms | 12.4, 7.45, 7.73 | 8.51, 8.30, 8.23 |
| The same, in the later run for CPU | 8.30, 8.94, 8.54 | 8.61, 8.95, 8.59 |
| All projections' CPU for a transaction, µs | 291, 291, 290 | 289, 303, 290 |
| Acknowledged at saturation | 150,301; 162,156; 161,542 | 160,322; 152,558; 156,508 |

CPU is level. The median at saturation is 3% lower, inside 0.4.0's range. The lookups' median is 0.2 ms higher in the first run, and level in the later one (4.41 and 4.37).

## Not built

- Turns do not change inside a long statement, so a cancel never lands in the middle of one.
- A query's parallel parts and a constraint's check run on their caller's thread.
- `PROCESS_BYTES` and the counters that number catalogs and subqueries are still shared by the process.
