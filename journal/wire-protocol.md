# The protocol loop: our own, or pgwire's

## The problem

The main job is 3,000 connections that each send Bind, Execute, Bind, Execute, Sync. The whole SQL
layer has about 10 µs of user time for it, and an earlier trial had put pgwire alone at 12 µs. The
transaction design also wants three things of the protocol layer:

- to know whether Sync follows an Execute, so that a lone query takes the cheap path and a commit
  happens before its result is written;
- to leave a gap for a result and fill it after the commit;
- to go back and read the client's messages again when a held statement turns out to have failed
  (see `transactions.md`).

pgwire calls a handler for one decoded message at a time and writes the reply into its sink, so all
three would mean overriding each of its handlers and keeping a second queue in front of it. We wrote
the loop ourselves, on rustls, ring and tokio, and then measured to see whether that was worth it.

## The measurement

`experiments/pgwire-loop`: 250 TLS connections, 100,000 requests of two Binds with seven binary
arguments each. Both servers decode the arguments and run a statement that does nothing in a real
session. The figure is the server thread's CPU time for one request: median (range) of five
alternating runs, on a shared machine with a load of about 100 on 32 cores. The ratios are more to
be trusted than the sizes.

| Loop | User µs | System µs |
|---|---|---|
| Ours | 5.0 (4.1 to 8.1) | 5.6 (4.7 to 6.8) |
| pgwire 0.45, flushing after each Bind as it does by default | 11.4 (10.4 to 13.4) | 13.2 (11.1 to 16.0) |
| pgwire, with Bind overridden not to flush | 10.1 (8.2 to 10.8) | 6.9 (4.9 to 7.8) |

A second sitting gave medians of 5.0, 11.4 and 8.8 µs of user time.

Ours takes a little over half the user time of the tuned pgwire, whose side has no errors, positions or held
results. The aim was 3 µs, and this run does not show it: the 5.0 includes TLS both ways, fourteen
decoded arguments and two session calls, on a crowded machine. We kept ours, mainly for the three
abilities above. The price is about 2,000 lines, with SCRAM among them; that is tested against the
RFC's vector and against libpq's and rust-postgres's clients.

## What keeps it cheap

- Messages are read in place from one buffer. A request's own allocations are its argument lists.
- Nothing is sent until the client can be waiting: after Sync or Flush, and inside a transaction
  only once its buffered messages have run out.
- Rare paths are boxed, so that a connection's future stays small.
- Draining does not add a `select!` to each read. A connection registers its waker once, and looks
  at a flag only when a read would block.

## Slowing down guesses

Delaying only the refusal is no defence: a guesser takes a missing quick answer for a no, and hangs
up. So a proof is checked under a lock chosen by address and role, and a wrong one keeps that lock
for half a second. There is no table of failures to fill up or expire. The cost: someone at the same
address can delay that role's logins. An unknown role gets a salt derived from the cluster key, the
same each time and on every projection, and fails at the same step.

## COPY

`experiments/copy-speed/run` loads 150,000 prescriptions, with an index, through psql. The target
was twice PostgreSQL with its history trigger. On the same crowded machine, with three log replicas
and two projections against PostgreSQL 18 with two synchronous standbys, medians of five:

| | In | Out |
|---|---|---|
| Daybook | 2.8 s | 0.32 s |
| PostgreSQL | 4.5 s | 0.19 s |

That was 1.6 times, a miss ([files.md](files.md#copy) has what came next). We had expected parsing to matter, and had planned to do it in parallel;
it is under 3% of the projection's samples. About a quarter is the transaction's ordered map of
writes, and a fifth is copying the 35 MB entry and faulting in fresh pages for it. The entry is then
copied, hashed and applied whole at each hop, with nothing overlapped. At a load of 140 that took
the leader's one thread longer than the election timeout, four leaders in a row, and the COPY ended
in `40003`. Smaller transactions in parallel avoid all of this.

The same profile showed the entry being encoded, and the transaction freed, on the thread that
serves other sessions. Above 1 MiB both now happen elsewhere.
