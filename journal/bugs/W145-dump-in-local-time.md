# W145: a dump in local time loaded twice

**Found by** the `imports6` tester, a model.

**How it showed.** A file was loaded, and then a dump of the same rows from a server in Paris, with exit 0.

**Cause.** A file's instants were hashed in UTC, and a dump's as written.

**Fix.** `import/sample.rs` brings each text that is an instant with an offset to UTC.

**What is left.** Instants in an array, or before the year 1 or after 9999, are still hashed as written.

**Tests.** `an_instant_is_the_same_in_any_zone` in that file, and the script `dump_in_local_time_loads_twice`.
