# W103: `1h30 ago` was read as an hour and 30 seconds

**Found by** the `operator4` tester, a model.

**Cause.** W80's test for a number with no unit looked only at the field's end.

**Fix.** It looks before a closing `ago` too.

**Cost.** None.

**Tests.** `no_type_loses_or_guesses_part_of_a_value` in `crates/files/src/import/tests.rs`, and the script `import_still_guesses`.
