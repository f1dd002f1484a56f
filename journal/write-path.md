# The write path: certification, busy rows, and when to acknowledge

## The problem

A transaction runs on a projection at its applied position, and the leader accepts it if nothing
that it read has been written since. Plain retry then gives a row one commit for each trip round
the cluster. That is not an edge case. With exponent 0.8 over 10 million prescriptions, the top row
takes 1/121 of the updates: 660 a second at 100,000 transactions a second, against the 100 to 300
that a round trip of 3 to 10 ms allows. So the main job cannot pass 15,000 to 45,000 a second on
separate machines without an answer for busy rows. (Arithmetic, done before any code.)

## Busy rows

| Option | Built? | One row, 16 clients, in-process cluster |
|---|---|---|
| Run again after each conflict, with turns | Yes; it is the last resort | 1,171 commits a second, 2.93 runs a commit |
| Forward to a home projection that chains speculative runs (the starting design) | No | |
| Chain speculative runs on each projection, in turns | Yes, for what cannot be rebased | See [busy-rows.md](busy-rows.md) |
| Rebase at the leader | Yes | 12,533 a second, 1.00 runs a commit |

Chaining at a home projection needs statements and sessions shipped between projections, and fencing
by the origin's link. It adds two hops, and puts every hot key's SQL on one projection. Chaining where
the clients already are needs none of that. From 3,000 connections on one row, plain retry commits 610
a second, chaining 51,000 and rebasing 340,000, so rebasing is tried first.

Rebasing came from noticing that the leader already holds the newest image of any row that a
proposal conflicts on: it is in its own log tail. If the proposal says which cells it depends on,
sets and adds to, the leader can build the row that a re-run would have built. That is 50 lines
with no SQL in them (`format::Rebase`), and the log still holds whole rows. The cost is that it covers
only updates by key whose new values are constants or integer sums. `x = x * 2` goes to
a chain.

The danger is a wrong dependency list, which is a silently wrong row. Three guards: the
transaction turns a rebase back into a plain read if anything else touches the row; the write crate
compares rebases with re-execution on random rows; and the simulator runs every committed program
again on its model.

Retry alone starves: a far or slow client loses every race. So after two conflicts a transaction
asks for a turn, and the leader holds back other writes to those keys. The same turn serves a
transaction that reads a whole busy table.

## Knowing that a proposal is dead

The starting design fences with a link entry. Two cheaper proofs fell out of numbering proposals:
the leader accepts only rising numbers, so an applied later proposal kills an unseen earlier one; and
a link belongs to one term, so any entry of a later term kills them all.

## On apply, or on the leader's word

The starting design acknowledges when the projection applies its own entry. That is what `baseline`
does. It makes each write wait for one particular follower, where a commit needs only any two of
four, and on lent machines some node is always short of CPU.

| Separate machines, 50,000 a second, one 6 s run each | Median | Slowest 1% |
|---|---|---|
| On apply | 14.5 ms | 35.5 ms |
| On the leader's word | 10.8 ms | 29.0 ms |

| One machine, 140,000 a second, one 5 s run each | Median | Slowest 1% |
|---|---|---|
| On apply | 26.5 ms | 101 ms |
| On the leader's word | 36.8 ms | 88 ms |

On one machine the difference is noise, since the hop is short and the machine is the limit. Both
remain in the code as `Ack::OnApply` and `Ack::OnWord`. What the word gives up had to be put back:

- *Truth.* KurrentDB's deposed leader acknowledged on its successor's commit point. Here the list of
  accepted proposals dies with the term. `word-before-commit` is a planted bug.
- *Back-pressure.* Writers could outrun every projection. The word is ignored 10,000 entries ahead.
- *Reading your own schema.* An entry that changes the schema or the horizon waits to be applied.

## Fed by followers, or by the leader

Both are there (`FeedFrom`), and the simulator runs both. Followers are the default because the leader's
one thread is already the busiest in the system, about 75% of a core at 140,000 a second with four
copies of each entry to encrypt and send.

Timed once, on 5 + 12 processes and one machine: a million rows preloaded, runs of 5 s, times in ms.

| Rate | Fed by | Write median | Write 1% | Lookup 1% |
|---|---|---|---|---|
| 25,000 | Followers | 1.34 | 2.19 | 0.37 |
| 25,000 | Leader | 1.45 | 2.51 | 0.38 |
| 100,000 | Followers | 3.86 | 5.99 | 1.72 |
| 100,000 | Leader | 3.95 | 6.24 | 1.71 |
| 200,000 | Leader | 6.28 | 16.5 | 3.60 |
| 250,000 | Followers | 5.90 | 9.24 | 2.93 |

The hop that the leader saves does not show, and its twelve more copies do.
