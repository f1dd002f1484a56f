# One owner of replies

## The problem

A quarter of all traced bugs were in `session`, and many of them were an error in the wrong place or with the wrong code, such as [W233](bugs/W233-repeat-gets-error-out-of-place.md).
Two functions reassigned an error twelve times. The connection kept replies in two buffers and a list of gaps, and kept two commit statuses of its own beside the session's three.
A session's state was a status and three flags. [S96](bugs/S96-answer-outlasts-revoke.md) then showed that nothing checked a result after its last wait.

## What was built

- `Replies` in `wire` owns every reply from its slot to the socket, and has no I/O. It replaces the list of gaps and both buffers.
- One gate clears replies to leave.
- `Case::verdict` chooses every error that replaces an answer. Finding the cause, which needs the log, is apart from that choice. Its test tries all 3,584 inputs.
- `State` is an enum whose steps are asserted.
- Lookups of one request share their wait for records again, as held slots. The first attempt had lost a `DECLARE`'s position, because that result has no slot to bring it. It is now reported when the result is taken.

[The crate's README](../crates/session/README.md) describes the result.

## Options

| Option | Outcome |
|---|---|
| The queue in `session`, with `wire` keeping only byte offsets | Not built. Offsets move whenever a slot is filled, so `wire` would still need a list beside the queue, and the two would have to agree |
| Deleting the transaction's transcript | Not possible. A rerun must compare its results with those that the client has seen. It now only counts them |
| Deleting `Session::released` | Not done. It carries results from a commit to the queue within one turn, and code in the same process has no queue to give it |
| A separate state between confirmed and cleared, for a record that is safe | Not needed. Nothing happens between those two checks |

## What changed for clients

The choice is now made once, from the greatest of the statuses, where it was made in several passes. So the record of a refusal has the code that the client got, in one rare case where it had `40000` and the client `40003`.
An error that a portal had set aside now carries a permit too.

## Planted bugs

These hunts ran with [the ambush](bugs/W233-repeat-gets-error-out-of-place.md) applied, on three cores of a busy machine.

| Bug | Result |
|---|---|
| `sql-policy-hides-good-rows` (W232) | Caught in 2 seeds |
| `sql-error-hides-commit` | Caught in 19 seeds |
| `sql-stored-error-out-of-place` (W233) | Caught in 208 seeds, as before |
| `sql-held-reply-outlasts-revoke` (S96) | Not caught in 500 s. A result must wait for over a second after a `REVOKE` has returned, and no fault aims at that yet |
| `sql-error-displaces-savepoint` | Not caught in 420 s. An earlier simulator took at most 5 seeds. It is not known whether this change or an earlier one made the difference |

## Size

The goal was for `session` and `wire` to be smaller than the 27,368 lines of 0.6.0, and it was missed. Before this work they had 27,811, leaving out every file that is new since that release.
The queue, the choice and the states added about 450 lines, of which 84 are the test. The gate added 415, and shared waits 114. No speed was measured.
