# The runtime: threads, ports and members

The cores have no I/O. This is about the code that gives them some: `crates/cluster` and
`crates/node`. All timings are from one 32-core virtual machine that was building and testing other
things at the same time, so trust the ratios more than the figures.

## Where a core runs

**Problem.** A write crosses four one-way links between nodes and two to the client, and the target
leaves 0.3 ms for everything that is not network or disk. The usual shape, sockets on an async
runtime and the core on a thread of its own, wakes two more threads for each message.

**Measured.** `experiments/thread-hops` echoes messages over the real transport (TLS, loopback) with
the core in either place. Three runs each:

| Core | 400 bytes: round trip | CPU a message | 1 MiB: round trip |
|---|---|---|---|
| A task on the sockets' thread | 99 to 112 µs | 44 to 49 µs | 1.9 to 2.0 ms |
| Its own thread | 313 to 333 µs | 126 to 135 µs | 2.2 to 2.3 ms |

So a thread of its own adds about 0.1 ms to every link, and would spend the whole allowance.

In some runs the first row fell to 13 µs and 8 µs of CPU, with no change to the code. The likely
cause is the scheduler putting both nodes on one core: most of the 44 µs is then the price of waking
an idle virtual core, and only 8 µs is TLS, TCP and this code. That is why the design counts
wake-ups and not instructions.

**Chosen.** A log replica is one single-threaded tokio runtime: sockets, core and HTTP. Only disk
work leaves it, since a sync must run beside the sends. A projection's core is a task among its
clients' tasks. The price is that a step must never block, which the cores guarantee by handing out
jobs, and that one core bounds a leader's TLS and certification together.

There is no batch timer. A connection writes whatever has been queued when its task next runs. The
projection's driver yields once before it collects proposals, so that every client that is ready to
run joins the same write.

**A guess that was mostly wrong.** rustls asks the socket for 4 KiB at a time, so I put a 256 KiB
buffer under it and expected bulk traffic to get much cheaper. At 32 KiB a message it saves about a
tenth of the CPU (66 to 70 µs against 73; 23.5 against 21.5 to 28 in the one-core runs), and at 1 MiB
the difference is lost in the noise. It stays because it is one line, not because it matters.

## Two connections for each pair, and their silence

A heartbeat behind a megabyte of rebuild in one TCP stream waits for all of it, and no queue in the
process can help once the bytes are in the socket. So files and answers about old entries go on a
second connection. Appends and feeds stay on the first, even while catching up: they are ordered, so
an overtaking heartbeat would look like a gap, and the cores' windows bound them.

After a partition heals, TCP's retransmission timer may have backed off for many seconds, and the
promised catch-up bound allows one. So a connection that hears nothing for 1.5 s is dropped, and the
dialler starts a new attempt every 200 ms without waiting for the last (Linux repeats a SYN only after
a second). Silence is counted in beats of the local timer and not by the clock, so a process that was
paused does not blame its peers on waking.

## One port

`init` takes one `HOST:PORT` for a node, which needs three services. Using the next two ports as well
collides as soon as someone numbers nodes 7001, 7002, 7003. The first byte tells the protocols apart
(0xDB a node, 0x00 PostgreSQL, 0x16 TLS with its ALPN, a letter HTTP), at the cost of one `peek` for
each connection. The price: a firewall cannot show clients the SQL service and hide `/metrics`. That
page has counts and positions only.

## Who is a member

Options for revoking a replaced log replica's key:

1. *Certificate revocation lists.* They need distributing just like a list of members, and say
   nothing of addresses.
2. *Membership as log entries.* One truth, which is attractive. But the case that most needs a
   replacement is the one with no quorum: fewer than three confirmed replicas and a machine gone.
   It could not commit the entry that lets its rescuer in.
3. *A list signed by the operator, with a generation, passed on by any node.* Chosen.

Safety does not rest on the list arriving everywhere at once. To the log, a replacement is the same
replica with a blank disk, and an old process that some peer still talks to is the "doubled" case
that incarnations already cover. The weakness is two operators with two copies of the keys making the
same generation; `member` locks the folder and refuses if any node is ahead of it, which narrows that
but does not close it.

The first version told every node at once. The process test then showed a removed projection's
clients getting `40003`: the log had cut it off between their proposals and the verdicts. Now the node
that leaves hears first and drains or hands over, for at most ten seconds, before anyone else is told.
On two cores the same test found a second fault: the dismissed node exited before it had saved the
list, so a restart did not know that it was revoked. It now saves first.

The list pins each node's public key, so a certificate is only a dated statement about that key.
Renewal therefore sends no secret, and needs no restart.

## The marker

The old-disk rule needs storage that survives a process and dies with the machine. A marker on a
disk could be rolled back together with the data and would then vouch for it, so a node checks with
`statfs` that the folder is tmpfs and private, and otherwise keeps the marker in its own memory: safe,
and only slower to rejoin. The folder's name includes the replica's key, so that a replacement on the
same machine does not inherit its predecessor's standing. Not covered: a virtual machine resumed from
a snapshot of its memory, where the marker and the boot id come back too.

## Starting and stopping

- `up`'s nodes get SIGKILL when `up` dies. Orphans would hold the ports and folders against the next
  `up`, and a slow clean stop would race with it.
- Ctrl-C reaches the whole process group. If the log replicas obeyed it at once, the projections'
  last writes would end as `40003`. So `up`'s nodes ignore SIGINT, and it stops projections first.
- A projection's freshness is timed by `CLOCK_BOOTTIME`. `CLOCK_MONOTONIC` stands still while a
  machine is suspended, and a projection could wake and answer for a revoked role.

## What the whole cluster showed

Measured with `daybook bench` on 17 processes while other work kept the machine's load average
between 45 and 65, so these are rough.

- At 27 writes a second the median write took 2.7 ms. The median `fdatasync` was 0.65 ms, and a lookup,
  which is one round trip between sleeping processes, 0.41 ms. With the data on tmpfs the write took
  1.8 ms. That is about four such round trips and one sync, with no timer in it.
- I wanted to choose `up`'s threads for each projection by measuring 1, 2 and 3 at 25,000 a second.
  CPU for a transaction ranged from 212 to 492 µs, and followed the other work's load more than the
  setting: a busier machine makes bigger batches (0.05 to 0.88 socket writes a transaction), and so
  cheaper transactions. It settled nothing. `up` divides the cores by the projections.
- An idle node uses about 3.5% of a core, and the leader 6%, on ticks and heartbeats.
