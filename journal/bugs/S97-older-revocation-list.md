# S97: an older revocation list hid a newer one

A tester, a model, found it before any release had client certificates.

An operator adds an authority's new list to the end of `ssl_crl_file`, and leaves the old one, which has not expired. A certificate that only the new list revoked could still log in.
We had assumed that the library reads every list. It takes the first that covers the certificate.

The lists are now sorted by their dates and numbers, the newest first. `test_a_bad_certificate_gets_a_reason_and_an_event` has the case.
