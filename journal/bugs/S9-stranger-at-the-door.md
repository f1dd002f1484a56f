# A stranger shuts the console, and is shown as a role's session

**Found by** the `access` tester, a model (access-13).

**How it showed.** 14 of an auditor's 20 logins got 503 while another address kept knocking. A name that was only typed stood in `pg_stat_activity`.

**Cause.** All addresses shared 256 places, and a connection was listed from its first message.

**Fix.** One address gets 32 of them, and a connection is listed once its password is proved.

**Test.** `access/stranger_at_the_door`, and `console/src/places.rs`.

**Cost.** Eight addresses together can still fill the places.
