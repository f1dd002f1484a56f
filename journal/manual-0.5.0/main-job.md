# The main job

`cc6cddd6` took three turns with 0.4.0, and its tool drove every server. Each turn was a new cluster of 10 million prescriptions.
No request failed. Steal was under 1%, but 3.5% in the first minute. Waits are in ms. [The journal](../figures-0.5.0.md) has more.

## The number

```sh
scripts/guided-build daybook
scripts/benchmark --tool ./daybook --server FILE --preload 10000000 --flags '--warmup 5' \
  --rates '80000 60000 40000' --seconds 60 first-met
```

**80,000 a second** is the median turn. No higher rate was tried.

| Server | A second | Writes: median, 1% | Lookups | Limits |
|---|--:|---|---|---|
| 0.5.0, first turn | 80,000 | 7.4, 18.4 | 4.1, 10.7 | **Missed** |
| | 60,000 | 5.2, 10.9 | 3.1, 7.2 | Met |
| Second | 80,000 | 5.5, 13.3 | 3.2, 9.4 | Met |
| Third | 80,000 | 5.6, 10.6 | 3.3, 6.7 | Met |
| For five minutes | 64,000 | 5.5, 11.1 | 3.2, 7.3 | Met |
| With `--careful --logins` | 56,000 | 7.3, 16.0 | 3.9, 8.9 | Met |
| 0.4.0 | 25,000 | 3.4, 7.0 | 4.9, 9.9 | Met |
| | 25,000 | 3.4, 7.2 | 4.9, 10.1 | **Missed** |
| | 25,000 | 3.3, 7.0 | 4.8, 9.9 | Met |
| `baseline` | 25,000 | 2.1, 484 | 0.3, 4.7 | **Missed** |
| PostgreSQL 18.6 | 12,000 | 3.0, 44.2 | 0.5, 1.4 | **Missed** |

`baseline` is `3d855d3`, the first commit that did the job. It records no reads.
[PostgreSQL](../../docs/benchmark.md#postgresql) had only a million prescriptions, and one size of pool (`--server postgres --pools 128`).

At 27 writes a second (`idle`), the median took 1.7 and the slowest 1% 4.3. In the first second of a `jump` to 25,000, that 1% took 11.8.

## Saturation

On the same clusters, with `--rates 300000 --seconds 8 cost`. `baseline` acknowledged 162,495 a second, and PostgreSQL 18,664.
The last two rows are `daybook bench lookups --preload 100000 --auditors N --seconds 2` on one projection.

| | 0.5.0 | 0.4.0 |
|---|---|---|
| Writes, thousands a second | 155, 157, 148 | 161, 161, 164 |
| Lookups' 1% meanwhile | 21, 22, 23 | 3,804, 3,857, 3,684 |
| All nodes' CPU for a transaction, µs | 146, 144, 152 | 143, 143, 142 |
| Lookups a second, 1 client | 1,415, 1,262, 1,240 | 751, 687, 705 |
| Thousands, 64 clients | 43.8, 45.6, 43.1 | 27.8, 26.2, 24.9 |

## Policies

```sh
scripts/benchmark --rates '25000 300000 300000' --seconds 10 policies
```

At `aebe04c`, with 3,000 logins, a policy that looks one up for each row written kept 82% of the saturated rate (78 to 88% in six pairs). At 25,000, the median write rose from 3.3 to 3.7 ms.

## Separate machines

Seventeen of 4 cores and five for the load, at `e3b524b7`, with up to 32% steal. An idle round trip took 1.5 ms in the median and 6.2 at the slowest 1%, at best, so they cannot judge the number.

```sh
scripts/benchmark --cluster DIR --preload 10000000 --flags '--lead HOST:7000 --helpers 4 --warmup 4' \
  --rates '100000 300000' --seconds 8 round-trip ladder
```

| | 0.5.0 | 0.4.0 |
|---|---|---|
| At 100,000: lookups' median | 6.9, 6.7, 6.6 | 13.1, 17.4, 15.5 |
| Writes' median | 15.5, 12.9, 13.0 | 9.6, 11.3, 10.4 |
| Saturated, thousands | 152, 161, 160 | 175, 179, 179 |

With 30,000 logins (`tenfold`), 50,014 writes and 102,893 lookups a second were answered. Their slowest 1% took 75 and 1,410 ms.
