# Verdicts through the log, or from unanimous observations

**Problem.** With every verdict going through the log (cddd326, the baseline), each payment is observed seven times over
in blocks that every member reads, and waits for two blocks and a round of endorsements. The aim was 0.7 ms of CPU a
payment at 5,556 a second, and a lone verdict in a few milliseconds.

**The other design** (fb1c9fc) takes all seven members' signatures on one batch as the certificate, and lets the log
follow four times a second. [The model](model-checking.md) showed what that needs if a member can lose its disk;
[docs/notary.md](../docs/notary.md) has the rules. The log-only path remains, as what happens when anyone is missing.

**Measured** with `go test ./internal/notary -bench Committee`: seven members in one process with 8 threads, real sockets
and syncs, 5 s a run. CPU is for all members and the one client. One run each, on a nearly quiet machine:

| Payments a second | Log only: CPU a payment | p50, p99 | Unanimous: CPU a payment | p50, p99 |
|---|---|---|---|---|
| 20 | 69 ms | 59, 77 ms | 31 ms | 2.9, 5.8 ms |
| 556 | 3.9 ms | 41, 69 ms | 2.9 ms | 11, 20 ms |
| 5,556 | 1.08 ms | 74, 196 ms | 0.66 ms | 27, 66 ms |
| 5,556, two dead, the collector one of them | 0.71 ms | 77, 429 ms | 0.60 ms | 159, 504 ms |

Then three alternating runs (the second design at b4f49c6), with the machine busy: a load of 50 to 100 on 32 cores.

| Payments a second | Log only: CPU, ms | p50, ms | Unanimous: CPU, ms | p50, ms |
|---|---|---|---|---|
| 20 | 71, 65, 67 | 64, 62, 63 | 30, 32, 28 | 4.0, 3.8, 3.5 |
| 556 | 4.2, 3.8, 3.9 | 50, 52, 50 | 2.8, 2.7, 2.6 | 13, 14, 13 |
| 5,556 | 1.6, 1.8, 2.0 | 3387, 4989, 4471 | 0.65, 0.74, 1.33 | 42, 52, 3359 |

The unanimous path was chosen. On the busy machine, at 556 a second, its p50 and p99 were 213 and 344 ms with two members
100 ms away, and 314 and 764 ms with three, the collector among them.

**What we got wrong.**

- We expected the saving to be mostly CPU. At 556 a second it is mostly latency: a batch's fixed cost (seven syncs, and a
  seal that seven members check) takes the place of a block's. At 5,556, a quarter of the CPU is signature checks, and an
  eighth is asking the disk whether a new payment already has a verdict.
- With the collector dead, every payment waited for a batch that could not come. A member whose link to the collector has
  failed now does not wait: p50 at 556 a second fell from 144 to 55 ms.
- **Falling back costs CPU, so a committee that is starved of it falls back and starves the more**: the 3,359 ms above.
  The collector now counts its timeout from a quorum's answers, since the log is no quicker if everyone is slow. Starved
  on purpose (4 threads, a load of 140), p50 went from 6.1, 8.1 and 8.3 s to 0.3, 6.6 and 1.0 s. That is not a cure: the
  members' own timeouts still trip. Under overload it is for wallets and connectors to refuse payments at proposal.

Not tried: lapses on the unanimous path, and a collector that takes turns.
