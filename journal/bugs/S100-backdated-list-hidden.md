# S100: a revocation list with an earlier date was hidden

A tester, a model, found it before any release had client certificates. The fix of [S97](S97-older-revocation-list.md) had left it.

The lists were sorted by date and then by number, and only the first counted. RFC 5280, section 5.2.3, has the number say which list supersedes another. So an authority that backdated its newer list left a revoked certificate able to log in.

Sorting by number first was rejected. Numbers rise only within one issuer and scope, and an authority that is set up anew can start them again. A third order would only have had a third exception.

Now a certificate is refused if any list in the file revokes it. The order only says which list must be current. The price is that a lifted hold counts only once the older list has been taken out.

The test is `identity`: `no_list_hides_another_whatever_their_dates_and_numbers`.
