# 3,200 clients logging in at once

`scripts/benchmark reconnect` has 3,000 pharmacies and 200 auditors hang up and log in again, at 25,000 writes a second.
The longest wait was 1.4 to 2.3 s. The runs here are from one 32-core AMD EPYC virtual machine.

## The cause was the load tool

**Wrong guesses:** the listen backlog, the read log's login records, and PBKDF2 in the server, which never runs it. In the
profile 14 cores were idle throughout, and logins finished at a steady 2,300 a second. Yet only four writes were answered in that second,
though hundreds of connections were soon open again.

Each of the tool's six event loops started a thread for each of its 533 lost connections before it sent anything more. Among
so many starting and ending threads, one start took 2.5 ms. Now another thread starts them.

| The tool's threads | Longest write, ms | Longest lookup |
|---|---|---|
| One for each login, started by the event loop | 1,455; 1,404 | 1,448; 1,389 |
| Started by another thread whenever none is free | 530; 317; 436; 658 | 686; 597; 705; 816 |
| The same, at most one each 1 ms for a loop | 789; 576 | 949; 831 |
| The same, each 5 ms (kept) | 239; 156 | 781; 727 |

An earlier sitting, on a cluster with more history, was far noisier: longest writes of 1,240 and 1,817 at 1 ms, 235 and 1,351 at 5 ms,
and 317 and 611 at 20 ms, where lookups waited 1,423 and 1,786. Unpaced, a third of these threads' time went to clearing huge pages for their heaps.

A request takes any open connection, and auditors log in last. So the longest lookup is about the time until everyone
is back, and is the better measure of what one client might wait. The servers now get the same logins in half the time.

## What is left

| For each login | CPU, ms |
|---|--:|
| The client's key exchange | 2.0 |
| The client's PBKDF2, 4,096 rounds | 0.9 |
| The server's key exchange | 1.0 |

That is 12 s of CPU on the machine that also carries the load, and three quarters of it is the clients' own.

The key exchange is P-384, which `ring` computes slowly. Having the tool offer X25519 first changed nothing: rustls 0.23.49
chooses P-384 whenever a client supports it, and `openssl s_client` gets it too. Only removing it from the server would help, and that lowers
the exchange from 192 bits of strength to 128, so it stays. Resuming sessions would not help, since drivers do not try.
