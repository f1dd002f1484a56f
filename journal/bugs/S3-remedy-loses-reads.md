# The remedy that `status` gave for a failed projection lost records of reads

**Found by** the `leads` tester, a model (leads-7).

**How it showed.** An operator moved the failed projection's folder aside, as told. Its last answered reads were never recorded.

**Cause.** The advice left out the manual's step of copying the `read-log-*` files. A failed projection cannot commit them itself.

**Fix.** The advice has that step. The files include the one that names the folder, so the copy makes no gap, and leaving it out makes one.
A failed projection still commits nothing: a proposal is checked against its store, which is what failed.

**Test.** `tests/regressions/scripts/read_log/status_remedy_loses_reads.py`.

**Cost.** None.
