# Passwords still entered the read log, in three ways

**Found by** the `reads` tester, a model (reads-5), in the first fix of S11. 0.3.0 has all three.

| How it showed | Cause | Fix |
|---|---|---|
| `format('%s ROLE dba PASSWORD %s', ...)`, `%3$L`, or `PASSWORD''pw''` | Only `%L` or a quote after a space counted | Any slot of `format()` counts, and a string that touches the word |
| `INSERT ... ('O'Brien'); CREATE USER dba IDENTIFIED BY 'pw'` | The stray quote hid the semicolon, so the script passed for one `INSERT` | A text with a stray quote and a semicolon is a script, and ends at its first string |
| A refused list of over 16 KiB, with `PASSWORD` at its end | The text was shortened before it was judged | All of it is judged |

Two more of the kind are closed. `CREATE ROLE a PASWORD "pw"` ends at the unknown option. A stored refusal whose secret comes before the
word is shown only up to its first string.

**Test.** `no_password_reaches_the_log_wherever_its_quotes_fall` and `a_long_refusal_is_judged_by_all_of_its_text` in
`crates/session/tests/session/read_log.rs`, and `refusals_that_older_releases_stored_are_cut` in `crates/evidence/src/read_log/passwords.rs`.

**Cost.** All of a refused text is scanned. One that 0.3.0 shortened before the word has nothing left to know it by, and is shown as stored.
