# R87: work that fitted was refused for memory, disk or threads

**Found by** the `stress` tester, a model. Each script is in `limits/`.

| Script | Cause | Fix |
|---|---|---|
| `request_id_skips_report_queue`, `rerun_skips_report_queue` | Only a streamed query had a ticket | `Job::in_queue` gives one to any other query of a transaction without locks: under a request id, in a rerun, or when a cursor's rows are compared |
| `small_disk_fails_queued_reports` | A report that had once asked for the whole disk took its next refusal as final. But free space changes, so that grant was soon only a part | A grant of the whole follows the disk. A refusal is final only after a run that had the disk alone |
| `receipts_block_lock_holder` | Reports that cannot run again waited on all the role's threads | Lock holders' queries have threads of their own. They do not use those of writes, which their cursors could fill |
| `enum_history_stops_readers` | `readers()` kept every past definition whole, and was charged for the shared cache of catalogs | It keeps only the names and links of tables and views. The cache is charged to nobody, and its bound follows `query_memory_mib` |
| `last_page_outgrows_memory` | The backward walk copied 4,096 rows at once, however wide | It aims for 1 MiB, and gives way to the plain scan when memory is short |

**Cost.** A `COMMIT` that runs a report again may wait in the queue.

**What is left.** A receipt cannot run again. While 192 of a role's wait, its other long queries, without locks, get `YD003`: `receipts_block_long_query`. No fix was tried, since it needs receipts that can give way.

**Tests.** Those scripts, and one of the disk in `crates/queue/tests/crowds.rs`.

**Undone for reruns.** The `memfix3` tester, a model, found that a queued rerun held its `COMMIT` past the wait limit, and under the wrong timeout, and could lack a thread or memory. That is worse, so `rerun_skips_report_queue` is open again, and the four `limits/commit_*` scripts guard it.

| Two more of its finds | Cause | Fix |
|---|---|---|
| `report_under_id_recorded_many_times`, which this fix caused | Each run in `Job::in_queue` made a record | A report's ticket says whether it has one. By reading, that also mends a report that gave way inside an argument, before its record, and then made none |
| `holders_cursor_waits_for_threads` | A resumed cursor took a query's thread | It takes a holder's, also if its transaction locks while it waits |
