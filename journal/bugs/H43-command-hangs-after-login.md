# H43: a command waited for ever on a projection that froze after the login

**Found by** the `suspects` tester, a model.

**How it showed.** After SIGSTOP of their projection, `sql`, `export`, `receipt` and `import` had not ended in 45 s.

**Cause.** Only the login had a time limit. A stopped process's kernel answers TCP's keepalives, and an honest query may be silent for any time.

**Fix.** Every command connects through one client. While a connection is silent, that client asks its server every 5 s, on a new socket, for the one byte that answers a GSSENCRequest.
Four unanswered questions in a row close the connection, and the command goes on as after a crash. A name with several addresses is tried one address at a time, so that the right server is asked.

**Not taken.** A second login, which would add a record and take a seat. A heartbeat from the server, which older releases do not send.

**Cost.** One TCP connection every 5 s for each silent connection. A projection that is paused for 20 s or more may lose its commands.

**What is left.** Through a load balancer, or with several `host=` parameters, another projection may answer for the frozen one.

**Tests.** In `operations`: `command_hangs_after_login` and `silent_command_is_not_cut_off`.
