# A superuser's password entered the read log, for good

**Found by** the `audit` tester, a model (audit-2).

**How it showed.** A script with `'O'Brien'` above its `CREATE ROLE` was refused, and the refusal's record had the password. So had the
record of `SELECT 'CREATE ROLE ...' \gexec`. A role that could only read `daybook.reads` logged in with each.

**Cause.** `PASSWORD` was looked for as a token. After a stray quote the word is inside a string, and the password outside one. The text
of a read was not looked at.

**Fix.** The word is looked for in bytes. Every record passes `Record::without_passwords` as it enters the queue, and again as it is
shown, which covers what older releases stored. Those blanked the word and kept the password, so a refusal is also cut where its
blanked strings show a stray quote.

Blanking only the rest of the string with the word, as the finding proposed, misses `format('... PASSWORD %L', 'secret')`, and a secret
that comes first. So such a read loses all its strings and parameters. A reader could use that to hide a search, so the record is marked,
and is `possible` for every record. A comment alone cannot hide anything but itself.

**Test.** `no_password_reaches_the_log_wherever_its_quotes_fall` in `crates/session/tests/session/read_log.rs`, the tests in
`crates/evidence/src/read_log/passwords.rs`, and `tests/regressions/scripts/read_log/password_in_read_log.py`.

**Cost.** Such a read cannot be run again from its record.
Stored bytes are never rewritten, so passwords that the log holds already must be changed.
