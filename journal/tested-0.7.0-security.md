# Certificates, new keys, audit events and role limits

A tester, a model, ran a debug build. It has `VALID UNTIL` (c6442a93) and lacks the base's second commit (667907df). The code was read at 181060cb.

## What failed

- A table, view or sequence that is renamed and dropped in one transaction appears in the events only under the passing name. So do reads of that table whose batch had not committed (`event_names_table_that_never_was.py`).
- A chain that is joined with `cat` loses its intermediate without a word, if that has a byte order mark or the leaf has no last line break. It replaces the good certificate. A root with such a mark in `ca.crt` stops `daybook sql` (`certificate_joined_by_cat.py`).
- Chromium cannot use an Ed25519 certificate. `daybook sql` cannot use one from a P-521 authority. One that is only for clients replaces a good one. `status` mentions none of them.
- A stray `cut-` file fails `verify` of a backup that was never cut.

## What held

**Certificates.** RSA, P-384 and Ed25519 keys, and signatures by RSA-PSS and Ed25519, worked with psql, JDBC 42.5.5, `daybook sql` and the console's login request. Chromium loaded the console's page with RSA and P-256, with its check of the issuer off.
A short key, a reversed chain, a cut-off file and two keys with passphrases each left the last certificate in use, and `status` said so. The section survived `renew`, adding and removing a member, and a restart. A restore dropped it with a warning.

**New keys.** Five restores with `--new-keys` succeeded, from archives with snapshots and from backups, made by this build and by 0.6.0. None of six old logins worked in either copy that was tried with all six. No old key file's bytes were in those copies, and the original archives were unchanged.
Old receipts verified. A copy could not write to the original's archive or backup, nor open that backup. Its own archive restored with `--leave-log`, and an early position needed `--new-keys`, as documented.

**Events.** About 130 changes of roles, grants, definitions and retention were compared with their events by eye. No planted value was in the 302 lines that the follower wrote. Five ways to use the hidden columns without the grant got `42501`.
Under load, the follower was killed 14 times, projections 8 times and the leader twice. Its 2,895 lines had all 2,057 ids that each projection listed, with equal repeats and all 681 acknowledged roles.
A cursor at the horizon went on, and one below it stopped. A restore stopped the follower, both before and after the new log passed its cursor. It moved past a 0.6.0 projection in three runs of three.

**Role limits.** Both were refused beside a 0.6.0 node, and 0.6.0 refused to start after the rise. Three races of 20 logins each admitted exactly 3. Forty logins in a row under a limit of 1 all succeeded, and failed starts leaked no place.
Expiry refused logins on both projections and ended a console login. Eleven times and six limits at the edges were taken or refused sensibly.

## The base's commits

I read the main paths in the archive, the log, the store, restore, replay, verification and rebuilding, but not every line or the tests. I found no way for them to delete or hollow anything in existing data.
`Writer::hollow` has no caller in the product. Writing leaves needs a cut in the log, and only the genesis of a restore from an archive that is already cut writes one. I saw no key that a client chooses which could equal the cut's.
With no cut, the conditions that I read reduce to the old ones, and manifests and notes keep their bytes. There are two differences, both found by reading:

- Without the archive's key, `check_unopened` believes the `cut-` file, which anyone can write. So it would pass hollow parts, which 0.6.0 refuses by their version. That check never vouched for entries.
- A damaged or false `cut-` file would make `restore` refuse an archive whose parts are all full.

## Leads

- The follower took 28 seconds to leave a paused projection, on a crowded machine.
- `alter owner` of a sequence says `"on": "table"`.
- `VALID UNTIL '294276-01-01'` is stored as a time in the year 294247.

## Not tried

S3, a login in a real browser, JDBC's channel binding, expired certificates, a company's certificate posing as a member, a follower that writes to a pipe or a full disk, wrong clocks, and any build with the base's later commits.

## Afterwards

The first two faults were fixed (W247), and a certificate that is only for clients is refused. The manual now names the two kinds of key. The stray file is R140.
