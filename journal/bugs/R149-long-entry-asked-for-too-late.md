# R149: a projection waited too long for a part of a long entry

**Found by** [the simulator's fresh seeds](../fresh-seeds-0.7.0.md). Both seeds missed the bound on catching up, in a cluster with one log replica.

| Seed | Cause | Fix |
|---|---|---|
| 614 | The last part was lost. Parts that the network had delayed kept arriving after the healing, and each counted as a sign of life for 600 ms | A lender that is silent for 80 ms is asked a question. Its answer shows that nothing is queued, so the part is asked for again within 200 ms |
| 276589366004059 | The lender's read of the entry failed once, and it remembered that for 2 s | It reads again after 100 ms. It does not say that it is reading, since its projections would then stay with a lender that cannot read |

**Not taken.** Calling a part lost once any part that was asked for later has arrived. After a change of path, an old copy would pass for the later one, and a slow link would carry parts twice.

**Tests.** `late_copies_are_no_sign_of_life_once_a_later_question_has_been_answered`. Both seeds pass, but the first fix changed their traces. The second fix has no test of its own.
