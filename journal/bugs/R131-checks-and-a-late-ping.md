# R131: three wrong checks, and a late ping

**Found by** [the last fresh seeds of 0.6.0](../promise-check-0.6.0.md). About one seed with SQL in 1,000 failed. A tester, a model, traced four, and the traces of three more were read here.
The seeds replay only on 0.6.0, since cluster version 8 changes every trace.

| Seeds | Cause | At fault | Fix |
|---|---|---|---|
| 2182305374493227, 2182305374492345 | A shown `42501` named one table. After a change of grants, the next run named another, so `COMMIT` rightly got `40001`. The model listed the tables of `INSERT ... SELECT` in the other order | The check | A denial's inputs are the privileges on all that its statement reads |
| 2182305374488189 | A shown `23514` quoted a cell that the transaction had set to another table's sum, which then changed | The check | A broken constraint's inputs are its table as the statement saw it, and no longer as it was committed |
| 2182305374493023 | A denial stayed true after a swap of names, since the other table was then denied too | The check | As for an answer, a denial is judged up to the position of the replay |
| 1101851959100494, 2087479256802144 | The check looked up the tables of statements that had no answer, in the middle of a swap of names | The check | It leaves those out |
| 37427103103172 | An entry was dated 215 ms in the past | The log | See below |

Accepting every `40001` after a shown error would have been simpler, and would have hidden needless conflicts. Each test in `crates/sim/src/check/sql/tests.rs` therefore has a change that must not count, too.

**The ping.** It came 585 ms late, from a peer's earlier process, so the rule that drops pings out of order let it through. Its bounds were 585 ms wide, and drift had moved the known ones
just outside them. `Clock::hear` took that for a clock that had been set, and kept the wide bounds, which then bore out a leader whose own clock was slow.
A reading that may be older than the last one used is now ignored, whichever message brings it. A peer whose link turns slow is then unheard for no longer than the added delay.

## A repeat's needless `40001`

Seed 3002741747490929 failed after those fixes, and here the system was at fault. A repeat was given a stored `23514` with its values, inside a savepoint. Its role then lost `SELECT` on another table.
A change of grants makes every open write run again, and so it did the repeat. The new run judged the stored error by today's privileges, and withheld its values, as it does once the role has lost anything.
That differed from what the client had seen, so `ROLLBACK TO` got `40001`. Nothing was lost, and another try would have got the outcome. Real nodes showed the same.

**Fix.** An error that a repeat's client has been given is not judged again: later runs from the same record take it as it was. That also covers values that were withheld, and that a new grant would show.
With only that change to the repeat, the seed's try goes on to its stored `23505`.

**Not taken.** Allowing that `40001` in the check would hide needless conflicts. Sparing a repeat the run after a change of schema would leave the other reasons to run again, such as the horizon.

**Test.** The scenario `repeated-error-outlasts-loss-of-other-table`.
