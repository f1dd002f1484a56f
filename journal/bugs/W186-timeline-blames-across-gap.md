# W186: a timeline blamed the wrong person under a policy

**Found by** the `console` tester, a model.

**How it showed.** A row left a role's sight, was changed, and came back. The timeline put that change down to whoever brought it back. A row that had left for good was marked as in force.

**Cause.** Each version was compared with the last one that the role could see.

**Fix.** Two versions are compared only if the first ends where the second begins. Otherwise the timeline and its CSV say that the row left the role's sight, or came into it.

**What the first fix broke.** A row that gave the key up before it was added is followed only until then, so its next version seemed hidden. The `filefix` tester, a model, found that (`history/timeline_invents_left_sight`).

**Cost.** The CSV has two more words for `op`.

**Test.** "a timeline blames nobody for a change that a policy hides" in `tests/console/meanings.test.js`, in Chromium. It failed without the fix.
