# R84: a dump with an odd sequence did not load

**Found by** a tester of 0.5.0, a model (K62).

| How it showed | Cause | Fix |
|---|---|---|
| `2BP01`, if a view names a serial column's sequence | A sequence stops being a relation when a column takes it, which passed for a drop | Its name is looked for in that table |
| `22003`, if a sequence starts beyond its column's type | The dump's `setval` gives that start | The start is within bounds. An insert still fails |

**Test.** `files/dump_of_odd_sequence_refused`.
