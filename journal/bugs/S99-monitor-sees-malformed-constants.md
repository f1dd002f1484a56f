# S99: `pg_monitor` saw parts of misquoted constants

A tester, a model, found it before any release had `pg_monitor`. It followed [S98](S98-digit-tagged-string.md), which had the same cause.

**How it showed.** A no-break space before `5551234` made the number a name, and names were shown. `x'a\'Jane'` showed `Jane`.

**Cause.** The session's small lexer chose what to hide, and the parser read some texts differently. A constant with the wrong quotes is also a name to both of them.

**A wrong guess.** We meant to hide only what did not parse. But every statement that `pg_stat_activity` has did parse, and so did the tester's. They failed later, when their names were looked up.

**Fix.** The text is rebuilt from the parser's own tokens, and any token that is not known to be a name or a sign becomes `?`. It is shown only after the statement has been bound, so `WHERE name = "Jane Roe"` is hidden too.
A part of a constant can still bind as an alias, as in `'O'Brien`. So a name that touches a constant, or that has an odd character outside quotes, hides the statement. A change of schema is bound only as it runs, and is always hidden. Two keywords are left of a hidden one.

**Other places.** Nothing else shows a statement without its constants. Events and `readers()` show all of it or none, by the right to read `daybook.reads`. The console asks them, and the process's log has no statements.
A refusal's record hides passwords with the same small lexer, but a second pass stands behind it. Three cases with no-break spaces were added to its test, and passed without a change.

**Test.** `session`: `monitored.rs` puts markers in constants, comments and malformed tokens of 4,000 generated statements.
