# A wallet that restarts as acceptances fall due

**The problem.** The audit excuses a receiver's wallet only until its process starts. An acceptance that is signed then has half a second, and `brink` lost 177 of those when its 40 wallets restarted ([bug 1500](bugs/1500-restarted-wallet-misses-timely-accepts.md)).
Four earlier fixes had shortened the dialogue with the ledger. A trace of the core's inputs showed that this dialogue now took 180 ms, and began only after 690.

**The cause.** The wallet dialled every firm at once. It has one thread on a shared machine, and Go ran a hundred handshakes in turn before it read its ledger's greeting. Two gaps between rounds of its core were 230 and 300 ms.

**The decision.** A wallet links first to its ledger and notaries, and to other firms once it has its offers, or after 400 ms. Those handshakes begin six in 5 ms at most. Its new term does not wait for the beat, and an early answer waits for the offers, where it used to be refused.

| 13 wallets restart, in `brink --on small` at 2 million an hour and the longest beat, on ten cores of a busy machine; one run each | Until the first offers came, in three wallets | `timely_unpaid` |
|---|---|---|
| Before | 850 and 895 ms, in two | 66 |
| Handshakes one in each millisecond | 240 to 515 ms | 10 |
| And other firms after the offers, and no beat for the term | 70 to 242 ms | 0 |
| The same, with six in 5 ms, while builds ran on the other cores | 264 to 415 ms | 28 |

| All 40 restart, in `brink` at 2 million for 60 s and the longest beat, on 32 cores; one run each | `timely_unpaid` |
|---|---|
| Before | 177 |
| All but the waiting answer | 2 |
| Everything, on a host that stole 5 to 7% | At least 3. The count was lost. |

**So `brink` still fails.** The last breaches fell due up to 3 s after the restart, when the wallets had their offers and were making their 20,000 links. Two acceptances that we read had no answer for 0.3 and 0.6 s. The waiting answer has shown no gain by itself.

## Options

| Option | Why not |
|---|---|
| One handshake in each millisecond | A crowded process sleeps for up to 12 ms between rounds, and would then need 5 s for 400 links. |
| A limit on the handshakes that are under way | Between continents each takes 200 ms, nearly all of it waiting. |
| A lock that a handshake holds only while it computes | Go looks at its sockets only every 10 ms while its thread is busy, so the core would still wait. A gap lets the thread go idle. |
| Sign from a ticket before the escrow is read | Promise 4 forbids it. |

A wallet with a standby links to other firms at once, since it keeps few of them, and a takeover has only 2 s.

## What stands in the way

The half second includes the start of a process, a handshake, four round trips with the ledger and one message to the notaries. On a machine that is short of CPU those do not fit, as the fourth row shows. A standby is the cure for that.

Forty wallets that each begin 1,200 handshakes a second still fill one machine. The next thing to try is to hold a handshake's place until it ends, or for 20 ms, so that a full machine slows them at both ends.
