# R68: a full standard error gave the exit code 101

**Found by** the `tools2` tester, a model.

**How it showed.** A command that had done its work exited with 101. `--help` to a full disk exited with 0.

**Cause.** `eprintln!` panics if it cannot write, and the parser of arguments ignores a failure to print.

**Fix.** A remark that cannot be written changes no exit code. Lost help exits with 1, as other lost output does. The progress lines of `bench` still panic.

**Test.** `a_full_standard_error_changes_no_exit_code_and_lost_help_is_a_failure` in `crates/cli/tests/cluster/output.rs`.
