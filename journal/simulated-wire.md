# The simulator's clients speak the wire protocol

**The problem.** Up to 0.6.0 the simulator called `session` through 200 lines that imitated `wire`. So the held results, the rewinding of input after an error, the checks on rows that wait
for a slow client, and every way to look ahead for a Sync ran under no seed. A review counted 152 of 571 traced bugs in `session`, and three owners of a reply, one of them in `wire`.
A straight path for prepared requests was to be built across both crates, with nothing to judge it.

## How a connection gets its stream

| Option | Cost on a real connection | Why, or why not |
|---|---|---|
| `Connection<S>` | None | Every `impl` gains a parameter, the loop is compiled twice, and the simulator would run another copy than clients do |
| `Box<dyn Transport>` for all | An allocation, and a pointer to follow for each read and write | The connection prefetches its own value in one piece, and TLS would lie outside that |
| **An enum of TLS and a boxed transport** | One branch for each read and write | Chosen |

`wire` now takes its timers from `runtime`. That crate's `timeout` boxes its timer, which would have added an allocation to each wait inside an open transaction.
Holding the timer in every `sleep` would have grown all of `session`'s futures. So `timeout_unboxed` is tokio's own `timeout` on a real runtime, and only `wire` uses it.
The cost was judged from the code, and not measured.

TLS and SCRAM stay out. Both draw real randomness, and a password costs 4,096 rounds of hashing at each of a seed's many logins. A cancel is handed to the engine with the key that the client read from BackendKeyData.

## The clients

Messages are written and parsed by `postgres-protocol`, which shares no code with `wire`. The client keeps a queue of the replies that the protocol has next, and any other message fails the seed.

- A repeat must be the same request, and a literal is not the same as an argument everywhere. So a client either gives every value as an argument and never sends a script,
  or gives only the values after `=`, and may repeat a script's request by Bind.
- A statement is prepared in a round trip of its own only if it is alone in its message. Otherwise its error would be taken for an earlier statement's.
- Each connection used to send `DEALLOCATE ALL` before every request. That ends the protocol's statements too, so it now follows only `PREPARE`.
- As with libpq, a request leaves only once the last cancel has arrived. So `57014` still needs a cancel of that very message.

## What it showed

The first 1,300 seeds had 2 failures, both in the check: an answer that was in the pipe when its projection lost its disk was read afterwards, and its record was then owed by the new disk.
A lost disk now counts for every answer whose wait had begun. In 1,200 of those seeds, 24,842 messages were whole transactions with no Parse, and 64,735 were parts of one.

A slow client's own pauses count toward the wait that can excuse `YD003`. Half of the seeds have no such client, and judge that as closely as before.

## Views, policies, zones and work in parts

The views use only the two columns that no seed drops, so every change of schema can still be drawn beneath them. The policy and the work in parts got a third table with fixed keys.
On the first two, the model would have had to know where a part ends among rows that come and go, and only the entry's count of rows says that. The policy looks up the first table, so its lookups still meet every kind of write.

Privileges are today's, and not the snapshot's. So the model tries each set that was in force while a query ran, and one of them must give the answer.

Before the fixes of the same day had landed, the first 400 seeds found [S78](bugs/S78-failed-view-condition-probes-rows.md) 11 times, and the cast that quotes a hidden row once.
They and the next 600 also found two new wrong answers, [W242](bugs/W242-described-repeat-told-it-failed.md) and [W243](bugs/W243-lookups-leave-snapshot.md).
Three more failures were the new check's: the repeat of a failed request rightly gets `42501` once its policy may hide the stored rows, or once the answer of a view has expired.
