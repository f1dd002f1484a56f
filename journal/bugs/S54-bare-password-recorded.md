# S54: `CREATE USER c secret` recorded the password, and psql's command line showed one

**Found by** the `suspects` and `namefix` testers, both models.

**Cause.** The text was searched for what looked like a password. Each repair missed a form, such as `CREATE USER c, secret` or `CREATE GROUP c secret`.

**Fix.** The rule is turned round in `role_text.rs`. A refused statement about a role is kept only while the grammar of roles explains each token. One with a misspelt verb or an unknown object counts as such a statement. Old records are cut the same way as they are shown.
`up`, `demo` and the manual no longer put a URL with a password among a command's arguments.

**Cost.** Such a record does not show which option was misspelt, or what followed `CREATE` and a word that is like no object's. An old receipt that shows such a text replays differently. At first that was so even for `CREATE TABEL`: `read_log/old_readers_receipt_refuted`.

**Left.** The log's own entries keep what 0.5.0 stored, so such a password must be changed. One that is typed where the grammar has a name is kept as a name. Other texts are still searched for known forms, and the `trailfix2` tester added ten: `read_log/password_in_other_slips`.

**Tests.** `access/bare_password_recorded`, and `no_word_is_kept_that_the_grammar_of_roles_does_not_explain`, which tries 7,150 forms.
