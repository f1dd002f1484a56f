# Unfinished HTTP requests keep memory and sockets

**Found by** the `stress` tester, a model (stress-9).

**How it showed.** 1,500 unfinished logins took 4.9 GB, and with few open files 193 locked out SQL. A client that never read kept its socket.

**Cause.** Only a request's head had a time limit, and HTTP could take every socket.

**Fix.** A body has 25 s, and a login's at most 70 kB. `TCP_USER_TIMEOUT` ends a client that takes nothing for as long. HTTP has a share of the
sockets, and one address half of that.

**Test.** `access/unfinished_http_requests`, and `node/src/http.rs`.

**Cost.** Two addresses together can keep others from `/health` and the console, but not from SQL.
