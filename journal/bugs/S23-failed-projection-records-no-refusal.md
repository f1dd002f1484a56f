# S23: a projection whose syncs have failed loses the records of its refusals

**Found by** the `promises` tester, a model. **It is open.**

**How it shows.** Every sync gave `EIO`, and the projection stopped. A client then got five errors. After a restart on a sound disk, the read log had three, and no gap.
A lone `57P03` is recorded, since its record is written without a sync.

**Cause.** By reading: once the sync of a file of records has failed, nothing more is written to it, and records wait for the log. A projection that has failed commits nothing.

**Why it is not fixed.** No fix was tried. The process cannot rely on its disk, even for a mark that would make the next one commit a gap. It would have to send records to the log without a store, which is a new path for commits.
No row leaves without a record: an error that may quote one waits for its record, and becomes `YD003`.

**Test.** The regression `failed_projection_records_no_refusal` shows it.
