# W28: questions that need only retained versions got `YD002`

**Found by** the `past3` tester, a model.

**How it showed.** Four did: an `IN` beside a condition that can fail, a join to one record's history under a window, `max(date_trunc(...))` by key, and `max()` of versions with `_until IS NULL`.

**Cause.** The check ran before later conditions. The probe did not see the conditions within the history's subquery. The exemption for latest versions saw through casts alone, and not `_until IS NULL` beneath a group.

**Fix.** Later conditions are tried ahead of the check. The probe takes the subquery's conditions. The exemption covers whatever rises with a stamp, and groups of last versions.

**Tests.** The script `retained_question_refused`.
