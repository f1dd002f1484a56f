# Rules for request ids, in place of guesses

## The problem

0.4.0 let a later try resume one that had been given an error in a savepoint. A client that handled that error sends the same
bytes as one that gave up at it, so the server guessed: it replayed old errors, moved to old snapshots, and tested two tries for
sameness. `Work` had 42 fields, 14 of them booleans, and two new scripts still showed retries that failed for good. Three more files
guessed where a driver cuts a batch, and missed psycopg2, which saved 19 rows for 10.

## Decisions

**Where a try closes an id.** A run cannot wait, so it only answers with a `40001` of its own, and `Work::abort` turns that into
`YD004` once the closing entry has committed. Any path that skips the second step gives a true error. The other order, `YD004` first
and the entry afterwards, would write twice on such a path.

**`YD004` ends the transaction.** Otherwise a handler around a savepoint could swallow it, and a driver would report `COMMIT`.

**How a reservation is stored,** given that a projection of 0.4.0 may still be serving:

| Option | What 0.4.0 does with it | Verdict |
|---|---|---|
| Its own refusal, for each error | Resumes. Without the hashes of earlier answers it lets a try take another way past the error | Needs the code that was to go, and an entry for each error |
| A refusal that no statement meets | `22023` at the commit, for good | Safe, but a retry loop gives up |
| A try that "left off", whose only step answers `YD003` | Cannot resume or commit. The loop goes on until it reaches a new projection | Taken. One entry for each try |

A closed id is the same record under the id's own key, with `YD004`. `closed_id_beside_old_projection` runs both releases.
0.4.0 passes over such a step when it runs a transaction again, and then answers `22023`. It writes nothing either way.

**The suffix is enforced.** `x#try-2` is refused until `x` is closed. If it were only documented, other work under that id would
later swallow or refuse the successor, and a client that skipped ahead could write twice.

**Circumstances are kept for each statement,** after the bytes that 0.4.0 reads. One hash for the whole request would refuse a true retry
on a pooled connection, where a setting has an old value until the transaction sets it.

**A used-up id is part of the settings,** so a `RESET` that rolls back lifts nothing, while the use itself is noted outside them and
never rolls back. Any error uses it up. That needs no guess about which skipped or unparsed text was a write.

**The mark for settling is on the reads that can be settled.** Old records then clear nobody. Reusing the mark of a changed schema would have
listed every read after a write as a possible read of every record.

**A reason is fixed once a write has been made under it.** 0.4.0 took whatever was set at the commit. So `SET`, a write and `RESET` in one
transaction stored none, and of two reasons the last went to both writes. Keeping the first would be a guess too. A first reason may still come late, as 0.4.0 promised.

**A local reason or person outside `BEGIN` blocks no later write,** unlike an id. A JDBC batch of 700 in autocommit so leaves 446 rows without, as in 0.4.0.
Blocking would refuse every program that gives only some writes a reason, and behind PgBouncer its neighbours' writes too.
We looked again for a rule that spares those programs, and there is none:

- 0.4.0's manual says that `SET LOCAL` works as in PostgreSQL, and asks no write for a reason. So `SET LOCAL daybook.reason = ...; UPDATE ...` and then a plain write follows it.
  Our own tests do that in `changes.txt`, `labels.txt` and `corrections_wait_for_version`. For a pooler it says to use the local form, and a block would stay on the server's connection, for whoever gets it next.
- Blocking only after the extended protocol would spare psql. But JDBC sends the same messages for one batch that it cuts, and for a batch with a reason and then another without.
- Blocking only after exactly 255 statements is knowing a driver's batches, which is what the rules replaced.

An id is worth that break, since a write without it is saved twice. Here each row is saved once, with its role, and a NULL that says what the server was told.
0.6.0 closed it by [a break on purpose](bugs/S48-label-lost-or-passed-on.md).

## Wrong guesses

- The `25P01` for an unused local id first counted as a use of it, and blocked the session's next write.
- I took the withholding of a constraint's values to be needed only by resumed tries. A failed request's repeat showed them to a role
  that had lost `SELECT` but kept `UPDATE`, and so did 0.4.0's.
- The settings that a statement read were kept with its job, but `EXECUTE` and a query of the past each have two jobs, and the record had the other's.
  One shop's request still swallowed another's there. The call now carries them from one job to the next.
- `BEGIN` was taken to show that a client has autocommit off. psqlODBC sends its own for a cursor, and commits after a `SET LOCAL`, so a retry wrote twice.
