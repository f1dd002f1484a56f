# W16: the console took any early time for position 1

**Found by** the browser test "a typed time means what it says, or is asked about", once a genesis was dated zero. No release had it.

**How it showed.** A day in 2020 led to position 1 of a cluster made in 2027, where it should be called too early.

**Cause.** The console called a time too early only if no entry was before it. A genesis dated 1970 is before every time.

**Fix.** A time that leads to an entry dated zero is too early, and the records begin with the first entry that has a date.

**Test.** That same one. **Cost.** None.
