# W32: a timeline's CSV said that fields were changed from NULL

**Found by** the `past2` tester, a model.

**How it showed.** Once the horizon had passed an update, its lines had every field with an empty old value. And `-5` was written `'-5`.

**Cause.** The file wrote an expired value and NULL alike, and took every value for text.

**Fix.** Such lines have the `op` `update (old values expired)`. A negative number gets no apostrophe.

**Test.** The script `timeline_csv_invents_changes`.

**Cost.** None known.
