# Tokens and client certificates

0.6.0 had only passwords, and `daybook.person` was whatever the client said. A tester, a model, named both as reasons to fail a security review.

## Choices

**One method for each role.** libpq 18 takes the first SASL mechanism that it is offered, and never falls back. So the server cannot offer a password and a token together. The price is that a stranger learns that a role with a token exists.

**Entries keep their format.** A flag for a proved person would have changed every entry and record. In its place, a change of method ends the role's sessions, so the role's method at a position says whether the person was proved.

**The person is fixed in the one function that sets it.** `SET`, `set_config`, connection options and the straight path all go through that. `RESET`, `DISCARD` and a pooler's handover return to the settings of the login, which have the person already.

**`jsonwebtoken`, with `ring` beneath it.** Its own backends would have brought in a second library of ciphers. The adapter has no shared-secret algorithm, so a token that uses a public key as a secret cannot pass.

**A certificate is judged after the handshake.** Judging it within the handshake, as PostgreSQL does, would leave no event and give the client only a TLS alert. It would also keep out a role with a password whose driver sends an old certificate unasked.
The handshake still proves that the client has the key, and a test checks that for both versions of TLS.

**A refused token costs no pause.** A wrong password holds up its address and role for half a second. Many people share a role with tokens, often from one address, so one expired token would have held up the rest. A signature cannot be guessed, so the pause would protect nothing.

**Keys are fetched on a timer, and on demand.** The timer alone would refuse a new key for up to 20 s. Demand alone would never drop a withdrawn one. Logins that wait share one fetch, and fetches are half a second apart, so strangers cannot flood the provider.
The fetches have their own thread, since the projection's usual one serves the main job.

**The projection exchanges the console's code.** If the page did, its content policy would have to allow the provider, and scripts would hold a token. The tab keeps PKCE's secret, so a stranger who begins a sign-on takes no memory.

**A session that is never idle ends an hour after its token.** Ending it only between transactions would let a client that always has a request in flight stay for ever.

## What cannot be closed

A pooler that logs in with one person's token, and lends the connection to another, makes her work look like the first person's. PgBouncer need not send anything when a connection changes hands, so the server cannot tell. The manual says so.

## The provider in the tests

It is `oidc-provider`, from npm. Its own login page loads a font from the internet, so the tests give it another. It warns that it wants Node 22, and works for these tests on Node 20.

## The cost of a login

[A script](../experiments/login-cost/measure.py) opened 3,000 connections to one projection, 100 at a time, and kept them open. It did so with a password and with an RS256 token in turn, three times.
The build was a debug one, with optimized libraries, on a shared machine of 32 cores whose load was near 100.

| Seconds of CPU | Password | Token |
|---|---|---|
| The threads for logins | 7.5, 7.1, 9.2 | 6.7, 8.6, 8.4 |
| The whole projection | 12.8, 10.9, 15.3 | 10.2, 13.4, 13.5 |

The means are 8.0 and 7.9 s for the login threads, and 13.0 and 12.3 s in all. Rounds differ by more than the methods do, and the token lost one round of the three. So this shows no difference, and could not show one of a tenth.
A single earlier round, of the whole projection only, gave 12.4 s for passwords, 11.4 s for tokens and 11.1 s for certificates.
Wall times, a release build, and the effect on the main job were not measured.
