# W185: `YD003` said that a request's id was free, though it had an outcome

**Found by** the `peak` tester, a model, with `tests/outside` under slow disks.

**How it showed.** A try committed its failure under its id, and was told `YD003`. So was a repeat. P98 asks for `40003`.

**Cause.** The report guessed that the wait for a refusal's record never asks what has committed. For a first try it did ask, through a flag that lived only inside `Session::abort`.
Two other paths missed that flag. The connection waits again for a `synced` role's records before any output, and its fatal error went by the commit's fate, which was "unwritten".
And a repeat never set the flag, since it records nothing.

**Fix.** This was the third patch to that flag, so it is gone. `Fate::Ended` stands for an id that has an outcome, whether this try recorded it, its `ROLLBACK` did, or it is being answered from one.
Every error already passes through the fate, the fatal ones too.

**What failed.** The first script stalled only the projection's disk, and passed on 0.5.0: the records then go to the log instead.
The first fix knew a repeat's stored transient error by equality, and so turned one whose text was withheld into `40003`. An existing test caught that. It now goes by the code.

**Cost.** A repeat that is cancelled or times out half way gets `40003`, where it got `57014` or `YD003`. The manual already said so.

**Tests.** `transactions/slow_record_hides_outcome`, and `a_repeat_whose_record_is_late_is_not_told_that_its_id_is_free` in `crates/session/tests/session/cut_short.rs`.
