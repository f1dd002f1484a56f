# W233 and R131: what the last fresh seeds showed

**Found by** [the last check of 0.6.0](../promise-check-0.6.0.md), after the code was frozen. Both are open, and no fix was tried. `daybook sim --seed N` shows each.

**W233.** Seed 3106803338500450. A request met `YD002` under a savepoint, went on, and committed. Two repeats later, one that was sent in one message got that `YD002` with none of the results before it. It was not shown on real nodes, and the cause is not traced.

**R131.**

| Seeds | What happened | As far as traced |
|---|---|---|
| 2182305374488189, 2182305374492345, 2182305374493227, and most of those in the check's table | `40001` with no cause that the check knows | Two had seen a `42501` under a savepoint |
| 2182305374493023 | No position gave the answers | By its trace the answers are right. The check judges an old denial by the wrong table after a swap of names |
| 1101851959100494, 2087479256802144 | The check panicked | It looks up a table's name that its model lacks |
| 37427103103172 | An entry was dated 215 ms in the past | Not traced |
