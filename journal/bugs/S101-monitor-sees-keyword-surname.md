# S101: `pg_monitor` saw a misquoted surname that is also a keyword

A tester, a model, found it before any release had `pg_monitor`. It followed [S99](S99-monitor-sees-malformed-constants.md).

**How it showed.** `SELECT 'O'Day` showed as `SELECT ?Day`. `SELECT 'the Joneses' dog` showed `dog`.

**Cause.** The rest of a constant binds as an alias. The rule against that spared keywords, though most of them can be aliases. It also looked only at words that touch the constant.

**Fix.** Any word that touches a constant hides the statement. So does any word that follows one after spaces or comments, unless it is on a short list of those that continue an expression or start a clause.
A word that the list lacks costs only a hidden statement, as `INTERVAL '1' DAY` now is.
The new test found one more way: of the hidden `SELECT Day`, both words were shown as its opening keywords. Nothing is shown after `SELECT` now.

**What is left.** A pasted value that makes ordinary SQL, such as `a' AS b --`, cannot be told from what its author meant. The manual says so, and advises parameters.

**Test.** `session`: `monitored.rs` now has a marker that is a keyword, and misquotings with a gap.
