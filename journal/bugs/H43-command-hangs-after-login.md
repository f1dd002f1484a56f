# H43: a command waited for ever on a projection that froze after the login

**Found by** the `suspects` tester, a model.

**How it showed.** After SIGSTOP of their projection, `sql`, `export`, `receipt` and `import` had not ended in 45 s.

**Cause.** Only the login had a time limit. A stopped process's kernel answers TCP's keepalives, and an honest query may be silent for any time.

**Fix.** Every command connects through one client. While a connection is silent, that client asks its server every 5 s, on a new socket, for the one byte that answers a GSSENCRequest.
Four unanswered questions in a row close the connection, and the command goes on as after a crash. A name with several addresses is tried one address at a time, so that the right server is asked.

**Not taken.** A second login, which would add a record and take a seat. A heartbeat from the server, which older releases do not send.

**Cost.** One TCP connection every 5 s for each silent connection. A projection that is paused for 20 s or more may lose its commands.

Hosts that `host=` or `hostaddr=` parameters name are parted like those of a list. A unit test in `crates/client` shows that.

**What is left.** Through a load balancer, another projection answers for the frozen one: `operations/balancer_hides_frozen_projection`, which is expected to fail. No fix was built, after weighing these:

| Option | Why not |
|---|---|
| Ask again until the same certificate answers | A balancer that prefers idle servers, or drains one, never gives it, so a sound command would be cut off |
| Ask the other projection about it | A cut between the two would end a sound command |
| A heartbeat on the connection itself | It is the only sound one. But the server must send it from every wait of a connection, and one that it missed would cut off a long query. It is also a new part of the protocol |

A balancer that closes a dead server's connections ends the wait.

**Tests.** In `operations`: `command_hangs_after_login` and `silent_command_is_not_cut_off`.
