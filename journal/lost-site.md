# A lost site on Meridian

**The problem.** With standbys and four sites, Meridian used 25 cores at 2 million an hour, and `lost-site` [missed its marks](bugs/1007-lost-site-fails-on-meridian.md). We blamed the waiting nodes. They were the smaller part.
The rest was dialling the dead, the links that each takeover made, and the laboratory's own way of delaying and cutting links.

**The decision.** A takeover makes only the links that payments need. A replica that is gone is seldom dialled. A waiting node lets its partner claim first. A follower judges the active nodes during the election.

**The marks are still not shown to be met on Meridian.** These are all our runs of it: 808 processes on 16 cores that builds and tests shared. Where we profiled, other programs had from under a tenth to over a third of those cores, and the disk was shared too.
The runs differ in that load, and so say little about time. The counts below are better evidence.

| Code | Thousand an hour; seconds | p50 before the loss | Paid, of the next 5 s | Then within a second | Longest outage | Connectors' CPU a payment | Breaches |
|---|---|---|---|---|---|---|---|
| 9f295ec1 | 500; 21 | 0.8 to 2.9 s | 49% | 0% | 16.4 s | 85 ms | 0 |
| A cheaper injector, soundings and dials | 500; 21 | 0.5 to 0.6 s | 64% | 0% | 14.1 s | 46 ms | 0 |
| And judging in the election | 500; 21 | 0.9 to 2.4 s | 5% | 0% | 18.3 s | 72 ms | 290 `held_too_long`, 1 `timely_unpaid` |
| And claims left to the partner | 500; 21 | It collapsed before the loss, and we ended it. | | | | | Not audited |
| And the two fixes for `rolling` | 300; 36 | 0.2 to 0.4 s | 62% | 72% | 11.2 s | 44 ms | 0 |
| **And few links at a takeover** | 300; 36 | 0.2 to 0.5 s | **100%** | **88.5%** | **3.5 s** | 40 ms | 0 |
| And slower hearsay | 300; 36 | 1.6 to 2.2 s | 11% | 17% | 19.4 s | 54 ms | 0 |

The marks are 99%, 99% and 2 s. The last run was starved from its start, and took 24 s to be ready where the one before took 13. We put that down to other programs, but had no time to repeat it, so the last change has shown no gain in time.

**What stands in the way is CPU in the seconds after the loss.** In the best run those had some 900 handshakes and 4,000 attempts to connect a second, and 20,000 listings passed on. With `corridor`, which has few links, the outage was 1.39 s and every mark was met, against 1.91 s and one miss before. Both were at 200,000 an hour.
Of the 1.39 s, the election took 0.75, the choice 0.03, and the new wallet's start and first answer 0.37. The audit adds the 0.23 s for which the first payment had been under way.

## What each change gains

| Change | Before | After |
|---|---|---|
| A delay is kept by the pump, from the kernel's stamp of arrival. A tap took the link off the pump, and gave it three goroutines and a timer for each message. A cut counts its drops every 2 s, and not every 50 ms. | The tap and its readers had about 15% of the CPU before the loss, and the counting 14% after it. | 2% for the delay, before we cached its rules. The counting left the profile. |
| A lone missing replica is dialled ever more rarely, and a process makes its attempts on one beat. | 376,000 attempts in 53 s | 171,000 in 51 s |
| A sounding gets no answer, and a waiting node no atomic escrows. | Not measured apart from those two. | |
| A waiting node leaves a claim to its partner for 0.4 s, if the outgoing escrow had 2 s to spare. `gap.pml` holds with that, and fails with one tick more. | Two claims for each universal hop | Not measured by itself |
| A follower that misses its leader sounds the active nodes. | 0.36 s from the election to the choice | 0.03 s |
| A wallet with a standby lets peers sleep in a network of over 32. Greetings went four at a time, which [was undone](bugs/2200-slow-greetings-hide-a-successor.md). A dial leaves one address alone while the other is shaking hands. | Wallets made 4,800 handshakes with connectors after the loss, in 50,000 attempts. | About 900 handshakes |
| A longer gap spreads as a price does, and such news is spread over 4 s. | 31,000 listings passed on a second, when the ledgers demoted their lost replicas. The p50 rose from 0.5 to 2.0 s. | At most 13,000, in the starved run |

The delay is the same 10 ms each way between the same nodes, and a test holds it to that. Handshakes are still not delayed. No test was deleted or replaced.

## `timely_unpaid`

The eleven of the first report were not kept. We traced the one that we met, and **it was no wrong answer, and lost no money.** The ledger deposed a wallet that was alive but starved. That wallet still showed an offer 3.5 s later, and never answered the acceptance.
Its successor was as starved, and got the repeat 1.8 s after the deadline. It refused that as `too_little_time`. All four hops were refunded, and both customers were told so.
To depose a starved node does harm, and still happens: in the best run about eight were, during the storm of listings.

## Rolling restarts

| Run | Paid | p99 |
|---|---|---|
| `rolling --on corridor`, 200,000 an hour | 100% | 3,462 ms |
| The same seed, once a leader counts a survey as being heard | 100% | 810 ms |
| `rolling` on Meridian at 250,000 an hour, with only 50 nodes restarted, before both fixes | 99.90% | 3,574 ms |

- **A ledger with two replicas stopped for 1.1 to 1.6 s at each restart, and now does for 0.35 to 0.5.** Its leader took itself for deaf while the follower surveyed, and the follower then waited an election's time for a heartbeat.
- **A sender gave up a second after a refund,** with 7 s left, if the receiver could not yet promise not to sign. The two failures that we read were of that kind. It now waits up to 4 s.
- In `rolling-whole --on corridor`, a wallet's hand-over added about 0.4 s to the payments that it caught, a replica's up to 0.4 s, and a connector's or a notary's nothing that we could tell from the disk's noise. That run passed, but only because the disk stalled in its calm, so it shows nothing about the mark.

Neither workload has been run whole on Meridian.

## Our wrong guesses

- We expected wallets' probes of other ledgers to make most of the handshakes. They made about a tenth.
- A sounding that is an answer has no clock, and a lone replica would have taken that for the time zero. A replica now ignores it.
- The first delay on the pump let through what TLS had read along with its handshake. Its test found that.
- A fixed bound on hearsay only moved a large network's burst later, so the bound grows with the network.

## An independent trial

Someone who wrote none of this read the changes to failover, timing and overload, and tried these.

| What was tried | Result |
|---|---|
| 39 wallets each order 1.5 s after an active node is paused, on 91 processes | The last was paid 5.7 s after the pause: [bug 2200](bugs/2200-slow-greetings-hide-a-successor.md). With its fix that is 1.8 s, and 1.9 s after a cut. **The table above was measured before that fix.** |
| A follower restarts at each of 40 moments after another falls silent | [Bug 2201](bugs/2201-a-restarting-replica-backs-a-demotion.md), fixed |
| A waiting node is paused beyond a fed price's end | [Bug 2202](bugs/2202-a-pause-makes-an-old-price-firm.md), fixed. A node that misses a feed still takes over with the price before it, until that ends. |
| `run.py --standbys` for 60 s, before those fixes, far short of CPU | **Failed** on one late order of 3,898: [bug 2203](bugs/2203-a-starved-wallet-ends-an-order-late.md). |
| The same after them, with another seed and more cores | Passed, with 6,143 paid. The slowest of 14 takeovers took 1.5 s. |
| 48 stories in which a standby must claim just after a long absent replica is back, and the leader is lost or cut off | It always claimed, at worst 3.4 s after the execution. No model covers the rare dialling. |
| 2,770 seeds of seven kinds, before the fixes | All passed. |

We did not try Meridian, a surge, or the rationing of questions beyond its burst. By reading, a ledger still asks about every escrow at its deadline, whatever that ration.

**The checks that changed.** By reading, a `delay` holds the same pairs for at least the same time. It is shorter than before by the slack of the old timers, so latencies across that change do not compare.
`bench --cut` applies the audit's written rule, but the earlier power-cut runs excused only 119 to 132 s. It excuses a cut wallet's receivers in four more windows, on the caller's word and with no evidence. So such a run is **less strict**, unless it also passes without its `faults.jsonl`.

## What is left

- Run all three workloads on a quiet machine of 32 cores.
- A standby is not yet nearly free. Soundings are some 7,000 messages a second, a sixth of all at this rate. Fewer would need room in the gap.
- Replicas and wallets still dial a dead notary for ever, 1,100 times a second in all.
- A connector greets all 40 wallets, though few had a link with its partner.
