# W246: an older check, shown and saved again, lost summer time for a writer in `CET`

**Found by** the generated test of zones, once it saved checks that follow their writer again. No release had the fault.

**Cause.** Such a check was shown with `AT TIME ZONE current_setting('TimeZone')`. As a session's zone `CET` has summer time, and as an operand it has none, so the copy accepted rows that the check refused.

**Fix.** That rewriting is gone. The check is shown as it was written, with [a note](../time-zones.md#what-is-left-of-a-check-or-a-policy) that keeps it following its writer.

**Test.** `test_a_check_that_follows_its_writer_still_does_when_saved_again`, in `tests/differential/test_zones.py`.
