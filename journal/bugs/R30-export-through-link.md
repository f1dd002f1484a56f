# R30: `export` failed through a link to a file in a folder that may not be written

**Found by** the `tools2` tester, a model. W33's fix brought this in.

**Cause.** No draft can be made beside such a file.

**Fix.** The draft goes in the temporary folder, and is copied over the file once it is whole. So a failed query still leaves the old file alone.

**Cost.** A crash during that copy leaves the file incomplete. Another user's file is still refused, since it cannot be made private.

**Tests.** The script `export_through_link_refused`.
