# W2: a restore's sealed file made the original delete its own open segment

## Found by

The `disks` tester, a model.

## How it showed

A cluster was restored from a backup, and the original acknowledged another write. The restore's sealed file was then copied into the original's folder. At its next start the replica removed its open segment, which had the only copy of that write.

## Cause

The file ends before the restore's genesis, so it has only the original's entries and passes as its own. A start took an open segment for spare if any sound sealed file began where it did.

## Fix

If no segment follows the newest sealed file, and an open segment that it hides goes on from its last hash, the sealed file is set aside and the open one stays. An open segment is removed only if it has its copy's last hash, and either ends there or is followed there by another segment. Otherwise it is set aside.

## Tests

`foreign::a_restores_copy_of_part_of_an_open_segment_does_not_displace_it`, with the file on every replica, `foreign::an_open_segment_is_not_removed_for_a_sealed_one_with_other_entries`, and the script `drill_segment_deletes_own`.

## Cost

A start reads an open segment before it removes it. A crash just after a damaged segment was sealed may leave an `*.aside` file.

## Other ways, and what is left

The script had already stopped showing, since a lone replica with no open segment refuses to start. Larger clusters still deleted the file.

My first rule compared only positions before it removed a file. A test with a sealed file of other entries lost the open segment, so the rule compares hashes.

A lone replica's marker is still checked after the folder is tidied. By then only spare files have been removed.
