# R77: `member` put the first password back into `admin.url`

**Found by** the `operator5` tester, a model.

**How it showed.** After a change of the administrator's password and `member add`, `daybook sql` failed with "Connection refused".

**Cause.** `up` and `member` made the file afresh from `admin.password`. The client reported only its last host's error, which hid the wrong password.

**Fix.** They keep the role and password that the file has. A new or restored cluster, or a file with no password, gets the first one. The client prefers an error of class 28 to a later host's. It still tries every host, so no login that worked now fails.

**Cost.** A change to `admin.password` alone no longer reaches `admin.url`, unless that file is deleted.

**Tests.** `operations/member_undoes_admin_password`, `operations/absent_host_hides_wrong_password`.
