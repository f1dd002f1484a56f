# S17: five more texts put a password in the read log

**Found by** the `operator3` tester, a model.

**How it showed.** Two reads built `ALTER ROLE` from pieces that parted those words. Three refusals were a `GRANT ... IDENTIFIED BY "..."`, and shell lines with a URL or `PGPASSWORD`, pasted at psql's prompt.

**Cause.** The rule for built statements wanted the verb beside `ROLE`. A refusal kept its bare words and quoted names.

**Fix.** A read that quotes a value and has all three words, anywhere, is withheld. A refusal ends at a URL, `PGPASSWORD` or `IDENTIFIED BY` outside its strings.

**What is left.** A password typed as a bare word with nothing to mark it, as in `CREATE USER c pw`, cannot be told from a misspelt option, which the record should show.

**What failed.** The `tools2` tester, a model, found that the first fix missed `%4$L` and `chr(39)`. It also stripped innocent records: one with `concat_ws` and the three words, and one with a column `"Identified by"`. Sparing the first of those also spared a quote written as `''''`, which the `values2` tester, a model, found (`password_in_joined_words`).

**Cost.** None.

**Tests.** The scripts `passwords_in_pieces`, `password_in_numbered_slot` and `innocent_records_cut`.
