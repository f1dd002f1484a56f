# S22: a driver's own retry after a schema change could write a request twice

**Found by** the fixer of R24, a model, by reading.

**How it showed.** A statement went stale between its Describe and its first Execute, and another try of its request committed before the driver sent it again without its id.

**Cause.** To spare one needless `40001`, an equal write was let through in just that case, as a new one (`R24-plain-write-gets-40001.md`).

**Fix.** The exception is gone. The manual never had it.

**Test.** The regression `own_retry_writes_twice`, which sends the messages itself, and so is certain.

**Cost.** A new write with the same text and arguments, and no label, is refused once in that case too. So `label_taken_by_next_write`, which allows no `40001`, is expected to fail. `label_not_passed_on` is the same script, but sends the write again after one, and still demands exactly two rows.

**Other ways.** Whether the id was set before the Parse tells most of the two apart, but not where a driver has cached a statement without running it.
