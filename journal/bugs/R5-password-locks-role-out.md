# Some accepted passwords lock the role out

**Found by** the `specs` tester, a model (specs-6).

**How it showed.** After `ALTER ROLE ... PASSWORD` with `1ᵉʳ janvier`, libpq could not log in.

**Cause.** libpq looks for forbidden characters before normalising, and the RFC and our library after, so they hash different bytes.

**Fix.** A password on which the two differ is refused. Following libpq would only have locked out the drivers that follow the RFC.

**Test.** `access/password_locks_role_out`, and `catalog/src/saslprep.rs`.

**Cost.** One such password that is already stored stays as it is.
