# S59: a projection that sent its clients away recorded another error than it gave

**Found by** the `checks` tester, a model, once `tests/outside` asked a record of each `57P01`.

**How it showed.** The client got `57P01`, and `daybook.reads` had `YD003`: 61 times in one run on an overloaded machine.

**Cause.** The connection aborted the statement with its `YD003`, which recorded that, and only then replaced it with the dismissal. A terminated statement's `57014` went the same way.

**Fix.** The ending is chosen first, and the statement is aborted with it. It has one record, with the statement's text.

**Cost.** None known.

**Tests.** `an_ending_that_replaces_an_error_is_recorded_in_its_place` in `crates/wire/tests/wire/endings.rs`, and the rule `read-log-refusals` of `tests/outside`.
