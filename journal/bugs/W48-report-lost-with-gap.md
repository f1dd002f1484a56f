# W48: behind PgBouncer, one client's failed script made another's times be saved nine hours late

**Found by** the `drivers` tester, a model.

**How it showed.** `SET TIME ZONE ...; INSERT ...; RESET TIME ZONE` failed at its commit, and the pooler went on believing in the first zone.

**Cause.** The report of the reset stood after the held result, and was cut off with it. The session still counted it as sent.

**Fix.** After output has been cut off, every parameter is reported again.

**Test.** `a_report_that_goes_with_a_failed_result_is_made_again` in `crates/wire/tests/wire/positions.rs`.

**Cost.** A few hundred bytes with such an error.
