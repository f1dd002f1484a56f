# S95: `/health` showed the names of work in parts, with no login

**Found by** a tester, a model, before any release had it.

**How it showed.** Work named after a patient stopped, and its table got a primary key. Anyone who could reach the port then read that name, for good.

**Cause.** The names went into a projection's report so that `status` could print them. That report is also `/health`, and `status` needs no login either.

**Fix.** The report has the position of each work's last part, and its type can hold no text. `status` prints a query on `daybook.log` that gives the name at one position. A list under `IN` would fetch the whole log.

| Option | Result |
|---|---|
| A count alone | Not built: nothing would lead from it to the work |
| The entry's reason | A wrong guess. It is the call's `daybook.reason`, and often empty |
| A system table of work | Not built: it needs privileges of its own, for a note that few will see |
| Cut the name out of the entry's bytes | Chosen. The log is already guarded, and keeps the entry past the horizon |

**What is left.** The query takes the entry's first `00 00 00 12` for the key. An entry that has those bytes earlier gives an error or a wrong name, beside the right position and role.

**Tests.** `access/health_shows_names_of_work` runs the printed query, and compares it with the manual's. `upgrades/old_work_by_hidden_keys` runs it on entries of 0.6.0.
