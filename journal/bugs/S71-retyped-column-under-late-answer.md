# S71: a cursor or a repeat outlasted a change of its policy's column type

**Found by** the `access` fixer, a model, with the random check below.

**How it showed.** A policy was dropped, its column became `numeric`, and it was made again in the same words. `dose / 2 = 1` then hid rows that cursors and repeats still gave.

**Cause.** Policies were compared by their text.

**Fix.** The type of each column that a policy reads is one of the answer's [grounds](../grounds-of-an-answer.md).

**Test.** `access/every_route_follows_todays_policy`, which crosses random policies and changes with every way to read, and judges the rows by a model.
