# S43: failed logins on a hung disk are lost by a kill, with no gap

**Found by** the `audit7` tester, a model.

**How it showed.** With a hung disk and the log away, wrong passwords were refused. A kill then left no trace.

**Cause.** The mark of S39 is raised when a wait for a record is given up, and nothing waits for a failed login's.

**Fix.** **It is open.** No fix was built. It needs a timer that raises the mark for any record that stays unwritten.

**Cost.** None.

**Tests.** `read_log/hung_disk_hides_failed_logins`, which is expected to fail.
