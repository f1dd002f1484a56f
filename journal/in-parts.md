# Work in parts

## The problem

One transaction is one entry of at most 64 MiB. An `UPDATE` of 10 million rows was refused, and one of a million made everyone wait a second. The hint for narrowing a column named an `UPDATE` that was then refused.

## Options

| Option | Why or why not |
|---|---|
| A transaction that spans entries | Atomic, but every reader would have to know of rows that are stored and not yet visible |
| A loop in a client, with request ids | Every driver would need it, and ids expire |
| Add a condition on the key to the statement's text | A table may have no key that SQL can name, and the text that is recorded would not be the user's |
| **Show the unchanged plan one range of keys** | Chosen. [Mending](mending.md) does that already, and privileges, policies and records of reads take their usual path |

Each part reads the progress and writes it, so the certifier keeps two callers apart. They duplicate each other's work, and neither is told to wait.

**Parts are sized by bytes, not by time.** A statement that hashes a large table in each part takes as long for one row as for all, and would have shrunk to one. A part halves only when it keeps losing.

**An error after a part has committed is `40003`,** since every other code says that nothing was written.

**A name is the cluster's, not a role's.** Otherwise a colleague who finished the job would change every row again.

## What I got wrong

- A portion knew its table by its range's first key. The empty range of finished work starts in the next space, so a caller that lost the last part was shown the whole table, and changed every row again. The seeded test found it in 7 seeds.
- I took the binder's count of scans to say that a table is read once. A `MATERIALIZED` query is bound once and stands in two places. The tree is now searched too.
- Policies shared the statement's fixed `now()`. A role whose access had ended could go on with old work, and copy today's rows.
- I compared the set of columns used, and views by id. Two columns could swap names, and a replaced view could start from another table, which gave rows twice.
- The planner took a portion's size for its table's, and so expected each parent to match every child. It never used the children's index, and beside their writer parts shrank to one row: 588 of 50,000 rows in two minutes.

## One rule

Those fixes are cases of one rule: **a part is the caller's statement and a range of keys, and whatever would depend on the split is refused.** A part already has the statement's own plan, role and policies. So only two things can differ between parts:

- What it reads. Nothing read through its query, its views or its policies may be in a table that it or its cascades change, but for the row in hand. That is now one set, where it was three tests.
- What its words mean. Each name must stand for the same object, of the same type, under the same settings.

`parts_as_whole.rs` draws statements and policies, stops the work, changes the schema or a setting, and compares the end with the single statement's. Seed 23 found a fourth case:
a column went from `INT` to `NUMERIC`, and later parts divided differently. Types are now compared too, less the limits that only refuse values, since raising one is the way on from an overflow.
Of 600 seeds, 246 are then refused at once, 126 after the change, and 228 never. None differs.

Refusing after any change of schema would be simpler. But dropping the constraint or adding the index that stopped the work is how it goes on. Comparing plans fails for the same reason.

Listing what counts missed three more cases: an enum in a cast was replaced, and a view was replaced by the same text in another zone, or over swapped columns. So the list is turned round.
Every record that a name is bound to counts, of any kind, and `essence` says what is left out and why. A new kind of record does not compile until that is decided.

## Figures

At `e033a9a1`, an ordinary release build on 32 cores of an AMD EPYC, with under 1% steal, five log replicas and ext4. The sync time was not taken. One run of `scripts/benchmark --projections 3 --seconds 140 in-parts`, with a million prescriptions and a fixed horizon.

30 million rows were changed in 87.4 s, beside the main job at 25,000 a second. **The longest write took 47.7 ms, against a floor of 250.**
Over the whole 140 s the main job met its limits: the p99 was 19 ms for writes and 5.12 for lookups, with no failure, wrong answer or election. The p99 of the 87 s alone was not taken, and is probably higher.

## Measuring bulk work

```sh
scripts/benchmark --projections 3 --rates '150 10000' --seconds 8 bulk-update
scripts/benchmark --projections 3 --seconds 120 in-parts
scripts/benchmark --projections 1 index
```
