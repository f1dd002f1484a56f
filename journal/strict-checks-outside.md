# The outside check, made strict again

**Problem.** A model's review of 0.5.0 found thirteen places where `tests/outside` and `tests/faults` excused more than the promises do.

| It excused | The rule now | On two records |
|---|---|---|
| `XX001` with no damage | `XX001-is-true`, for every kind of request: the rig damaged that node, which has not rebuilt since | No client got one |
| A spared projection that drops clients | `bystander-connection`: no lost connection, `57P01` or `57P03` | Passes |
| The ledger's `YD003` and early `40003` | Its transactions and reads are in `SERVED`. A transaction's times include its pauses, so each try also records its slowest and failed requests, as `step` | One early `40003`, from a projection that shed |
| 10 s more for any leader beside a large entry | None for a dead one, 0.55 s for a silent one, and 10 s for one that its followers still hear | Passes, for a dead one |
| A failed backup in any fault | `backup-goes-on`: samples of `/health` must also show an election, a lost majority or no projection | No backup failed |
| A `57P01` with no record, and gaps for refusals and logins | `read-log-refusals` finds it by its session. `read-log-keeps-all` fails on any such loss, under its own name so that it hides no other | **Both fail** |
| Any wait beside a slow `/health`; the ledger and patients untimed | Only where the rig paused that node or narrowed its link. Both are timed | **Fails**, with most `timing:` rules |
| Any `55000` from a `diff()` of `form` | `diff-refusal-is-true`: a column was dropped, or added with a default, between its two positions | **Fails** |
| A shop's answer below the horizon | `horizon`. The ledger's `AS OF`, `diff()` and feed had the same hole | Passes |
| A rule that judged nothing | `judged-something`, for the rules that the run's flags and faults call for | **Fails** once: no import ended |
| `YD004` for a lone try | Another try began before the error | Passes |
| An unrestorable backup beside an archive; late shop requests | Both are restored, under `restore-backup` and `restore-archive`. All but reports are timed | The restores pass. Some requests are late |
| No plain listing of `history()` in `tests/faults` | Each such read that has no `AS OF` is followed by the plain listing. The random draws are unchanged | Passes, in one run with CI's flags |

Each row has a tampering in `tamper.py`, or in `test_checker.py` for the last, and each was caught on a real record.

Both records were made at loads of up to 290 on 32 cores, so their late answers say little. No rule was loosened for a failure. The README of `tests/outside` lists them all.

## Failures that are not late answers

- A projection that sheds sends `57P01`, and records `YD003`: 61 times in one record.
- A failed disk loses the records of its `57P03`s: six in each record.
- `diff('form', 106, 107)` gets `55000` because a column was replaced after 107, though the query does not name it.
- An unchanged rule, `ledger-no-entry`, found a wrong position. A reader opens a cursor, the horizon moves it, and it sees a newer row. If it then fetches again, its `COMMIT` reports the old position. 0.5.0 does so too.

**A mistake of mine.** The three restores first shared one node's name, so `applied-never-falls` compared different clusters.
