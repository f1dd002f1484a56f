# W33: `export` emptied an earlier file, or lost the new one in a power cut

**Found by** the `user` and `specs` testers, models. The `tools` tester, a model, saw `receipt --out` replace a link.

**How it showed.** A failed export through a symbolic link emptied the file that it named. After a good export and a power cut, the file had its old rows.

**Cause.** A link was written through, as a device is, and the folder was not synced after the rename. `receipt` had code of its own.

**Fix.** Both use `cli/src/output.rs`, which follows links, writes a draft, and syncs it and the folder. It appends to a device, a pipe or `/dev/stdout`.

**Cost.** `receipt --out` no longer creates a missing folder. For a link to a file in a folder that cannot be written, see R30.
The first fix failed in a folder that may be written and not read, as the `tools2` tester, a model, showed with `export_to_drop_folder`. There the whole file system is synced.

**Tests.** `a_link_is_kept_and_its_file_is_replaced_only_when_whole` in `crates/cli/tests/cluster/output.rs`, and the script `output_lost_after_success`, which cuts the power to a file system of its own.
