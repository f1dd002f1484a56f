# The time that the tests take

**Problem.** From a fresh clone, CI took 39 to 50 minutes on 32 cores, most of it with one core busy: the fault suite 10, cargo's tests 7, the scripts 7 and lint 4.

## Where it went

I expected the fault run to be the fixed cost, since it must be alone and its timing may not change. It takes 86 s. The other 8 minutes of that suite were the checker's own 99 tests,
one after another, each on a copy of the record. They now share the cores.

`cargo test` runs its 61 programs one at a time, and most end with one slow test. Under nextest all 1,029 tests took 102 s on 12 threads, on a machine in other use.

Four releases and two variants of the simulator were built in the main target folder, where cargo runs one build at a time. They now have folders of their own, and start at once.
The old releases share one, so that their libraries are built once.

## Keeping suites off each other's ports

| Option | Verdict |
|---|---|
| A network namespace for each | Without root it needs a user namespace that maps the user to root, and PostgreSQL and PgBouncer refuse to run as root |
| A range for each | There are only 110 blocks of 200, and two checkouts on one machine would still collide |
| **One claim for all** | Chosen. There were three: lock files, named sockets, and none. A named socket belongs to no user or temporary folder, and ends with its process |

## What is still built twice

The build for cargo's tests turns on `standalone` in `projection` and `test-util` in tokio. The other suites get the binary that users would, so the crates above those two are compiled again.
Running every suite on the tests' binary would save that, and leave the real one untested.

## Paused processes

When a process group loses its last link to its session and has a stopped member, the system sends the whole group SIGHUP. That happens if the shell that started the tests exits during a pause.
Each part, and each regression script, therefore runs in a session of its own.

## The result

One run from a fresh clone at `e03f328` took 18:33 and 12 GB, with the Debian packages already installed. Other work kept the load between 60 and 160 on the 32 cores, so a quiet machine should be quicker.

| Part | Starts at | Takes |
|---|---|---|
| The build, with lint and the simulator's variants beside it | 0:00 | 6:39 |
| Four old releases | 0:00 | 10:35 |
| The build of cargo's tests, with the smaller suites beside it | 6:39 | 3:28 |
| Cargo's tests, with 507 scripts and the clients beside them | 10:07 | 4:10 |
| Upgrades, alone | 14:18 | 1:53 |
| Faults, alone | 16:11 | 2:21 |
