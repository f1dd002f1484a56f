# Sharing the steps of a request

The server, the simulator and code in the same process each ordered a request's steps by hand, and had come to differ.

| Step | Was only in | Now |
|---|---|---|
| Noting a script, and running its leading savepoints when the rest cannot be parsed | The server | `begin_script` and `Calls`, for all three |
| A release whose error must replace a held result | The server | `finish_output` calls it for the other two |
| Waiting for records after an error | The server and the simulator | `finish_output` |

**Not done.** The server does not call `finish_output`: between its steps it fills gaps, and goes back in a pipeline's input. So no seed covers pipelines, portals or slow clients.
That needs the server's `Connection` to run on the simulator's clock, with a stream that is no TLS socket.
