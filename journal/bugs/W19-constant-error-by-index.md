# W19: an index decided whether a constant that fails was reached

**Found by** the fixer of W19, a model.

**How it showed.** `WHERE status = 'held' AND dose = 1 / 0` gave no rows, and `22012` once `dose` had an index.

**Cause.** A term that reads no row counted as unable to fail, so it could bound an index, or be tested first.

**Fix.** Folding marks a constant that fails. It then bounds no path, and is tested last, like any condition that can fail.
A prepared lookup tries its constants first, and is planned anew if one fails. Failing at once, as PostgreSQL does, would have turned answers that were given into errors.

**Test.** The script `constant_error_by_index`.

**Cost.** A prepared lookup evaluates its conditions' computed constants twice.

**Left.** A write that names a whole unique key by such a constant still fails at once.
