# R21: an interrupted `member remove` stranded a healthy projection

**Found by** the `reads` tester, a model (reads-7). [A fix of S3](S3-member-remove-loses-reads.md) caused it, and no release had it.

**How it showed.** The command was ended during its five seconds of drain. The projection stayed a member, refused every client for good,
and `status` said to do nothing.

**Cause.** The request to leave cannot be undone, and only a second request, with the new list, ended the process.

**Fix.** The request to leave carries the list. The projection replies, and then adopts it whether or not anybody heard. `replace` shares the code.

**Test.** `a_projection_that_began_to_leave_does_so_though_the_command_is_killed` in `crates/cli/tests/cluster/read_log.rs`, and
`tests/regressions/scripts/read_log/interrupted_remove_strands.py`.

**Cost.** None. As in 0.3.0, an interrupted command may not have told the other nodes.
