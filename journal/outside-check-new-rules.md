# Bringing the outside checker and the scripts to the rules for ids

**The problem.** The checker in `tests/outside` and about 45 scripts assumed that a try resumes an earlier one, and that a plain `SET` may be followed by a write with no id.

**A refusal can hide the check behind it.** Three scripts about repeats after `REVOKE` still passed, but only because the repeat now got `YD004`, or `22023` for
another person. Made to reach the stored answer again, one showed a leak that 0.4.0 has too: a failed request's error quoted a row that its role could no longer read.
So a script that passes unchanged under a new refusal has to be read, not just run.

**`YD004` needs its own rules.** Merely allowing the code would have weakened the checker. Each one must have a cause, name the next id, and leave exactly one entry, which changes no row.
To meet it without faults, a fifth of the ledger's tries stall before `COMMIT` while another passes. The first short run had 6 of them, and later ones 17 to 51.

**Runs,** on 5 + 3 or 5 + 4 processes of a debug build, on a machine with a load of 30 to 120 on 32 cores.

| Requests | Faults | Result |
|---|---|---|
| 26,344 and 82,688 | 3 and 6 | The rules for ids held. `history()` failed, as it should: the build had no start for it yet. Several `timing:` rules failed |
| 87,427 | 6 | Receipts of version 2 and encrypted backups failed, since the checker did not know them. `timing: available` behind a 60 MiB entry, `wait-for-record` on slow disks, and `wait-limit` twice (2.26 and 2.95 s of 2) |
| 46,129 | 4 | `timing: wait-limit` once (2.26 s of 2). No import finished. I suspected a refusal for good, but the restored backup showed slow progress, and a rerun finished it |
| 53,477 | The same 4 | Passed. This run was made to record each run of `import`, which the rule `import-goes-on` now judges |

`tamper.py` caught 126 of 128 alterations of the third record. One miss was caught by another rule than the one named, and the other dropped the record of a login that no client had noted.
