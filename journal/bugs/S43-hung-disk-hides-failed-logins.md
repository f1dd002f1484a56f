# S43: failed logins on a hung disk are lost by a kill, with no gap

**Found by** the `audit7` tester, a model.

**How it showed.** With a hung disk and the log away, wrong passwords were refused. A kill then left no trace.

**Cause.** The mark of S39 is raised when a wait for a record is given up, and nothing waits for a failed login's.

**Fix.** A record that nothing waits for raises the mark as it is added, and its write lowers it. That needs no timer, and covers the errors that end a connection too. Waiting out the half second of a wrong password would have left those.

**Cost.** A file in memory is made and removed for each such record, and a kill in that moment leaves a gap.

**Tests.** `read_log/hung_disk_hides_failed_logins`.
