# H45: reports took three times a container's memory, and one role's writes filled query memory

**Found by** the `stress` and `suspects` testers, models.

## The container

**How it showed.** 200 small reports took a projection to 3 GiB resident, under a limit of 1 GiB.

**Cause.** The statements' own count was right. But each of some 400 threads has a run of memory for each size of block, and touches little of most, while a huge page is resident whole.
And [H8's fix](H8-freed-memory-kept.md) reached no other thread's heap.

| `reports_outgrow_container`, on 32 busy cores | Peak, MiB |
|---|---|
| Before, release build | 3,056 |
| The same, with no huge pages | 822 (the tester had 1,144) |
| And with freed memory given back at once | 701 |
| The first fix, debug build, three runs | 605 to 668 |
| The same, on a quieter machine | 1,081 |
| With the second, four runs on a busy machine | 511 to 534 |

**Fix.** Above the size at which it gives freed memory back, the process takes no more huge pages, and each thread empties its heap when its work ends.

**That was not enough,** though it passed while the machine was busy. Two more changes were made together, and not measured apart.
Huge pages end 512 MiB sooner, since the size is read only every 10 ms. And queries that are not yet reports have no grant, so only as many may pass 2,000 rows as would fill half of the memory. The rest queue from there.

**Cost.** In a crowd, more queries give way and run again. Near that size, new memory comes in small pages. Having no huge pages at all [cost 4% of CPU](../client-threads.md#small-things-side-by-side), which is why they stay below it. This was not measured again.

**Not tested** under a limit that the kernel enforces: the script only shows one, and reads the peak.

## One role's writes

**How it showed.** Beside 14 long `INSERT ... SELECT` of one role, a superuser's query and write got `54000`.

**Cause.** Only [the queue](H34-one-role-fills-query-memory.md) knew of roles, and writes do not pass it.

**Fix.** The right to a thread now carries its role's share, and every account opened on that thread counts toward it. So planning, parsing and lock holders' queries count too.
What does not queue may have three quarters, and with the role's reports seven eighths.

**Cost.** A lone role's large writes get `54000` sooner than they did.

**Tests.** `limits/reports_outgrow_container`, `limits/writes_fill_query_memory`, `crates/memory/tests/accounts.rs`.
