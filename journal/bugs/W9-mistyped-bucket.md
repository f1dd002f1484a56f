# W9: `s3:/BUCKET` became a local folder

**Found by** the `operator` tester, a model.

**How it showed.** `backup` and `verify` exited with 0, and every record was in a folder named `s3:`.

**Cause.** Anything without `://` was a folder.

**Fix.** A name that starts with a word and a colon is taken for a URL, and refused unless it is a right one. A folder is printed with its full path.

**Cost.** A folder with such a name needs `./` before it.

**Tests.** `a_mistyped_bucket_is_refused_and_an_expiring_certificate_is_named` in `crates/cli/tests/cluster/backups.rs`, and the script `backup_to_mistyped_bucket`.
