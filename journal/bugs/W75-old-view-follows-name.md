# W75: a view of the feed from 0.4.0 still followed the name

**Found by** the `past2` tester, a model.

**How it showed.** After an upgrade and a rename, it showed the table that took the name.

**Cause.** Such a view has no record of the table.

**Fix.** A rename first makes the table a source of each view that names it so.

**Tests.** The script `old_view_follows_name`.

**Cost.** A rename binds each view whose text has the word `daybook`. A view whose table was renamed before the upgrade keeps to the name.
