# W33: commands exited with 0 when their output could not be written

**Found by** the `specs` tester, a model.

**How it showed.** `receipt keys` onto a full disk exited with 0 and no keys.

**Cause.** `say!` dropped every error, so that a closed pipe would stop no work.

**Fix.** It keeps the first other error. The command finishes its work, says that the output was lost, and exits with 1.

**Cost.** None.

**Tests.** `output_that_is_lost_fails_the_command` in `crates/cli/tests/cluster/output.rs`.
