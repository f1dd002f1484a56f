# S102: a revocation list that was not in PEM form was skipped

A tester, a model, found it before any release had client certificates. It followed [S97](S97-older-revocation-list.md).

**How it showed.** A list in DER form was appended to a file whose older list was still current. The revoked certificate logged in, and `status` reported nothing.

**Cause.** The PEM reader takes whatever is outside a block for a remark, and skips blocks of other kinds. So it also skipped a list in UTF-16, in a PKCS #7 block or without its first line, and a list in `ssl_ca_file`.

**Fix.** Both files may have only whole blocks of their own kind, and text between them. Control characters, other blocks and bare base64 make the file unusable, and the message names the cause.

**Not chosen.** DER could have been read too. That would have mended one case, and left the others silent.

**Test.** `cluster`: the tests in `company.rs` put nine kinds of stray content before and after a good block, for both files.
