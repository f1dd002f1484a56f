# R3: a sealed file that did not open, or an unreadable manifest, was never replaced

## Found by

The `log` and `store` testers, both models (log-7, store-6).

## How it showed

The scrub skipped the file and reported nothing. If it was the newest, the replica exited at each start. So did a projection whose `manifest` lay on a bad sector.

## Cause

Only `EIO` from reading a segment, a table or a dictionary counted as damage.

## Fix

`daybook_disk::is_damage` sorts errors for both kinds of node: `EIO`, `EUCLEAN` and `EBADMSG`. A sealed file that gives one on opening counts as missing, and is fetched again. Such a manifest is damaged, so the store is rebuilt. Such an `import` file is ignored.

## Tests

`a_sealed_file_that_does_not_open_is_replaced_while_running_and_at_a_start` in `crates/log`, `an_unreadable_manifest_is_damage_and_an_unreadable_import_is_ignored` in `crates/store`, and the scripts `unreadable_file_unnoticed` and `unreadable_manifest`.

## Cost

None.

## Other ways, and what is left

An open segment or a vote that does not open still stops the replica at its start, with the file's name. Taken as missing, it could pass for the end of a lone replica's log. Other errors, such as a lack of rights, are not damage, and the scrub still skips those files silently.
