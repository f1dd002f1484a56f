# R63: `restore` took another cluster's `admin.password` in silence

**Found by** the `imports` tester, a model.

**How it showed.** The new `admin.url` could not log in.

**Cause.** The file was copied, and never compared with the backup.

**Fix.** It is tried against the first entry's verifier, and a mismatch gives a warning. A refusal would be wrong: the file may hold a password that was set later.

**Test.** `restore_warns_of_another_password` in `crates/cli/tests/cluster/slips.rs`.
