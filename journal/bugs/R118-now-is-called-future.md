# R118: `AS OF TIME 'now'` was called the future

**Found by** the `archive` fixer, a model, when `transactions/projection_clock_decides` failed 3 of 13 runs.

**Cause,** by reading. The log's clock is rounded down to a millisecond. A projection that goes by it adds the microseconds since, so its present can be later than the next reading.

**Fix.** A time within 2 ms of that clock is waited for.

**Test.** That script then passed ten of ten runs. One that asked 300 times with every clock right showed nothing on 0.5.0, so it was not kept.
