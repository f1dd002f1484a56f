# W112: JSON Lines had dates that are not ISO 8601

**Found by** the `tools` and `clients` testers, models.

**How it showed.** An instant in 44 BC was written as `0044-03-15T12:00:00Z BC`. A reader that stops at the `Z` takes it for AD 44.

**Cause.** The text was SQL's, with a `T` and a `Z` put in.

**Fix.** Dates and timestamps before the year 1 or after 9999 have ISO 8601's years: `0000`, `-000043`, `+012345`.

**Cost.** A reader of the old spelling of such years must change.

**Tests.** `every_year_is_written_as_iso_8601_has_it` in `crates/files/src/export/jsonl.rs`.
