# A zero byte hid the rest of a recorded statement from psql

**Found by** the `audit` tester, a model (audit-12).

**How it showed.** A console query with that byte in a comment showed as `SELECT 1 /*`.

**Cause.** JSON can carry the byte, and the text was taken unchecked.

**Fix.** It is refused with `22021`, in statements and arguments. A stored one shows as `\x00`.

**Test.** The script `read_log/zero_byte_hides_statement`.

**Cost.** None.
