# W28: ten more questions about an expired span get other rows

**Found by** the `past3` tester, a model.

**How it showed.** Among them are `(id, at) IN (SELECT id, _position ...)`, `max()` or `DISTINCT ON` over a filtered history, `min(CASE ...)`, and an `OR` of request ids. Every release has them.

**Cause.** From reading: a row's lists are tested before its checked operand; the exemption for latest versions ignores filters, frames and computed keys; and `CASE`, an aggregate's arguments and an `OR` of request ids are not followed.

**Fix.** None. Each earlier widening of this check refused ordinary questions, and there was no time to test another.

**Tests.** The script `expired_still_silent` shows it.
