# W103: `import` rounded floats and intervals unasked

**Found by** the `operator4` tester, a model.

**How it showed.** `16777217` in a `REAL` became 16777216, and `0.0000004 seconds` became 0, with exit 0.

**Cause.** Both went to SQL's reader, which rounds. Only `NUMERIC` and times were compared with what was written.

**Fix.** `import/exact.rs`. A float must print as the digits that were written, at its shortest or to as many places, so `0.10000000000000001` is still a `FLOAT8`.
An interval's fraction must be whole microseconds, or for years whole months.

**Cost.** Other such values need `--round`, such as `3.14159265358979` for a `REAL`.

**Tests.** `no_type_loses_or_guesses_part_of_a_value` in `crates/files/src/import/tests.rs`, and the script `import_still_guesses`.
