# Bounding a statement's memory

## The problem

Sorts, groups and hash tables reserved their memory by hand, and two more counters bounded one row's
values and one expression's operands. The manual admitted that this left gaps. To see how many, I
wrote some thirty greedy statements (`crates/session/tests/memory/greedy.sql`) and sent them, with 60 MB
values, to a projection under a 6 GiB cap (`experiments/memory-cap/run`).

At `950fea9`, ten of them **killed the projection** in both of two runs: nested `quote_literal` and `to_json`, nested
comparisons and `GREATEST`, a value in each of a hundred joined subqueries, hundreds of `max()`, the
`max()` of many groups, an array of `1e-16000` cast to text, an `IN` list behind a long key prefix, and
an `INSERT` of such a query. Four more took 2.8 to 4 GiB, and one of those killed it once. None of the ten needed a table with rows in it.

## The options

| Option | Why not, or why |
|---|---|
| Add a reservation at each gap | Each of the ten had its own cause, and reading the code found more in the parser, the binder and the plan cache. The next function or operator would open another. |
| Keep a ledger of large values, and sweep it by reference count | It covers values, but not a library's own memory, a plan, or many small values. |
| A limit on the whole heap | The store's caches and open transactions vary by gigabytes, so a statement's share would too. |
| **Count in the allocator, for the statement that the thread is working for** | Chosen. It sees everything, and it removed the reservations and the operand counter. |

Only the last was built. The allocator adds to a thread-local number, and tells the shared totals once in
64 KiB, so a lookup touches nothing shared. It cannot refuse, so loops test a thread-local flag, and a
step that cannot stop halfway, such as a call on a large value or the parser, books its room first.

The same count answered a second problem. A lookup runs on a thread that serves other connections, and
nothing stopped one that built a 60 MB string, or bound a view of a million terms. Work there now gives up
after allocating 2 MiB, and starts again on a thread of its own. Writes cannot start again, so they go by a
list of functions that can be slow.

Now every one of those statements gets `54000`, at a peak of at most 2.4 GiB, and 48 at once peak at 2.2 GiB.
The exception is a sort of 130,000-digit numbers, which is too slow to reach the limit and ends at its timeout.

## What went wrong

- **Memory is credited to whoever frees it.** Rows sent to a client are freed on the connection's thread,
  so a long result would have looked like a leak, and been refused after 1.5 GiB. Batches now go back to the
  query to be freed. I missed that `FETCH` shares a batch's strings and so frees them last; the test of a long
  result caught it. A cursor now keeps those batches until its next `FETCH`.
- **A stored document that ran out of memory would have been reported as damage**, because the decoder
  turned every JSON error into that. It passes limits on now.
- **Two of my greedy statements were not greedy.** When folding constants runs out of memory, the term is left
  to be computed for each row, one value at a time, and the statement is answered.
- **The parser takes far more than I booked at first**: 2.4 kB a token for `(SELECT 1),(SELECT 1),...`, not 512 bytes,
  because a list of one item has room for four. Brackets and some keywords now book more.
- **A short statement can have a huge plan**, through views, and the plan cache weighed entries by their text.
  A plan's measured size beyond that weight now comes out of a second, equal budget; without room it is not kept.

The count includes a buffer's unused capacity, which the reservations did not. So that statements which fitted
before still fit, one statement's share went from a half to three quarters, and a sort's list grows by half instead of
doubling. A test checks that for a sort of narrow rows; a hash table or an aggregate right at the old limit may now be refused.

## Left open

A session's prepared statements (1 GiB) and one protocol message (64 MiB) are bounded for each connection, but not
for all together. Each thread also keeps its sixteen latest regular expressions.
