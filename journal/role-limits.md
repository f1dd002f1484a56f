# `VALID UNTIL` and `CONNECTION LIMIT`

In 0.6.0 a login never expired, and one role could take all of a projection's connections. A tester, a model, named both as reasons to fail a security review. Nothing here was chosen by measurement.

**An expired role is refused like a wrong password, pause included.** A message of its own would be kinder, but after the proof it confirms a guessed password, and before the proof it confirms that the role exists.
Checking only where the session opens would have confirmed the password too, by skipping the half second's pause. The projection's own log tells the operator the cause.

**Expiry goes by the projection's clock, corrected by the log's.** The time of the last entry would not do, since an idle log has none that is recent.

**Open connections go on,** as in PostgreSQL. `NOLOGIN` already ends them. A console login does end, since each of its requests opens a session.

**The limit is for each projection.** A limit for the cluster would need an entry or a lease for each login, and a dead projection would keep its places.
Only sessions that have proved their password count. Otherwise a stranger could use up a role's places by naming it.
Counting and admitting are one step under the lock on the sessions, so a crowd gets exactly the limit. A role with no limit never takes that step.

`'infinity'` and `-1` are stored as nothing. So a dump that has them loads before cluster version 8, and `pg_roles` shows NULL where PostgreSQL would show `infinity`.
