# W68: a retry of an id that 0.4.0 stored is refused after a busy lock

**Found by** the `retries6` tester, a model. The fix for [a failed request with a serial](W70-serial-and-lock-save-failed.md) had caused it.

**How it showed.** On 0.4.0, a try drew a serial, skipped a busy lock, handled `23505` and was lost. After the upgrade the clash was removed. Retries came the same way, and got `40001` while the lock was busy.

**Cause.** 0.4.0 stored no list of skipped statements, and that was read as an empty one. So the retry seemed to have come another way.

**Fix.** In part. The list is always written, and a refusal without one never gives that `40001`. The retry gets `22023`.

**Format.** One more byte at the end of a refusal with no skips, which 0.4.0 ignores.

**Test.** The unit test in `request/record.rs` checks that the two are told apart. The tester's script needs a build of 0.4.0, so it was run by hand. 0.3.0 stores no position, so it cannot show this.

**Open.** The retry should commit, as on 0.4.0. `has_shape_of` could ignore an unknown list, at the price of [an error for another row](W70-error-moves-to-other-row.md) for such ids. That was not tried.
