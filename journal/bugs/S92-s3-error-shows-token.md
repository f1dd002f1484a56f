# S92: an S3 error showed the session token to anyone

**Found by** a reviewer, a model, who tried a public report of expired credentials on a mock bucket.

**How it showed.** The mock answered `ExpiredToken`, and repeated the token in the body. `status`, which needs no key, printed all of it, and so did the projection's log. A token alone signs nothing.

**Cause.** `object_store` puts an error's whole body in its message, and that message was passed on.

**Fix.** The transport beneath `object_store` replaces such a body with its code, if that is one word of up to 64 letters. So no message, log line or SQL error above it can have the rest.
A deletion can fail under the status 200, whole or for one key, and is treated alike. One key's `SlowDown` is therefore now retried.

**Not taken.** Cleaning each message where it is made would leave out the next caller. Blanking the known token would miss the signed request, which other errors repeat.

**Cost.** The server's own sentence is lost, such as which region it expected.

**Tests.** `archives/s3_error_shows_token`, and `only_the_code_of_an_error_is_passed_on`.
