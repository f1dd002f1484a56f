# A proved password, and refused console requests, left no record

**Found by** the `audit` and `access` testers, both models (audit-11, access-16).

**How it showed.** A login with a refused setting confirmed its password unrecorded. So did a request for a forbidden timeline. A console login was answered before its record was synced.

**Cause.** A login was recorded only once its session had opened, and only the SQL port waited for that. The console's own errors passed no session.

**Fix.** A login is recorded when its proof is accepted, and every answer to it waits. A layer records the errors of console requests that are no single query.

**Test.** `a_login_with_a_refused_setting_is_recorded` in `crates/session/tests/session/shown.rs`, `no_pass_is_given_before_its_login_is_synced` in `crates/wire/tests/wire/read_log.rs`,
and the scripts `read_log/attempts_without_record` and `read_log/console_login_not_synced`.

**Cost.** A timeline whose query fails has two refusals, the query's and the request's. A receipt that too few projections sign has only its reads.
