# Partial cuts

**The problem.** Raft replaces a leader that its followers cannot reach, and knows nothing of anyone else. With a leader cut off from
only the notaries, the connectors or its wallet, payments waited for the cut to end. On six ledgers at 200,000 payments an hour, 3.1% of
honest payments were not paid and an escrow was held 1.0 s too long. A cut is also silent: an idle connector cannot know that it has
missed an escrow, nor a leader that it has missed a verdict.

## Options

Only the last was built.

| | Why not |
|---|---|
| The leader hands over to a follower that sees more. | If each replica is cut off from someone, no leader will do. And callers' complaints would choose the leader, so a hostile one could keep a ledger electing. |
| Followers serve callers, and fetch verdicts, for the leader. | Two mechanisms, each with its own way to notice a cut, and a second path through the leader's ordering of replies and changes. Asking through followers as well multiplies the questions that once [buried a committee](acceptance.md). |
| Tunnel the TLS connection through a follower. | Each suspicion costs several handshakes, and an overloaded machine is full of suspicions. The simulator would test a model of it, and not the code. |
| **Carry a link's messages by way of a follower,** in a wrapper round every core. | |

The wrapper is `node.Detours` (20dfa0c); [protocol.md](../docs/protocol.md#detours) has its messages. No core changed: a new route is a
`Down`, which each already survives, and costs a committee what a broken link does. Nobody trusts anyone new, since one bad replica
could already do anything to its ledger. Each pair finds its own route, so a hostile member steers only its own.

- **Whoever sends, pings.** Only the sender knows that something is missing. The ping rides with the message, and an idle link is silent.
  Since [the beat](the-beat.md), a path with no trouble and no universal escrow leaves that to TCP, and pings only a silent peer.
- **The go-between keeps nothing** but each member's allowance. A gap, a restart or a lost message leaves a ping unanswered, and the
  same search repairs them all.
- **A late answer is not a cut.** A route is left only when another has answered and one end has stopped hearing. At first once was
  enough, and with the load average near 170 four healthy links took a detour. Now it takes twice (90eb81b); in the one overloaded run
  since then in which we counted, none did.

## Measured

Six ledgers, 15 connectors and 7 notaries, both modes, 60 s, data in memory, **on a machine busy with other work** (load average 40 to
190 on 32 cores). The first workload is the one that failed; `cuts` in [the generator](../lab/workload/generate/faults.go) has its events and marks
for any calm workload. `tangle` cuts each replica off from a different kind of node, cuts one way, kills go-betweens, and cuts wallets
from the collector and from connectors, and notaries from each other. The marks were set before the fix: 99.5% of honest payments
paid, and 95% within 3 s in every 10 s.

| Workload | An hour | Code | Paid | Worst 10 s | p99, ms | Held too long | |
|---|---|---|---|---|---|---|---|
| the first | 200,000 | before | 96.9% | 50.1% | 6,935 | 1 | **failed** |
| the first | 200,000 | 20dfa0c | 100% | 100% | 636 | 0 | passed |
| the first | 200,000 | 7a8fb8e | 100% | 99.8% | 1,580 | 0 | passed |
| `tangle` | 200,000 | before | 89.1% | 5.9% | 9,242 | 3 | **failed** |
| `tangle` | 200,000 | 20dfa0c | 100% | 99.8% | 902 | 0 | passed |
| `tangle` | 200,000 | 7a8fb8e | 100% | 99.6% | 2,020 | 0 | passed |
| `cuts` | 2 million | 7a8fb8e | 100% | 100% | 663 | 0 | passed |
| `tangle` | 2 million | 7a8fb8e | 100% | 100% | 831 | 0 | passed |

Six earlier runs at 2 million **failed** their marks, with no breach, at load averages of 130 to 150: wallets refused 15% to 65% of
payments as `busy`. We blame the machine because a run with no events, beside the last of them, failed alike (87.6% paid, against 85.3%),
and the two in the table ran at a load average of about 45. At 8 million no whole run had the machine to itself, and all three
of `tangle` **failed**, with no breach: 83%, 90% and 31% paid. With no events 74% were. The second was already refusing before its first
cut, and paid all but a few from 11 s on, with every leader cut off twice. The first cut alone, moved to 12 s in a run of 25 s on a quieter
machine, passed with all paid and a p99 of 305 ms. A whole run at that rate, and any on Meridian, is still to be shown.

**The cost** with no cut, from pairs of runs side by side, in CPU for each payment: 2.9%, 2.7%, −0.1%, 3.8% and 1.7% more at 200,000 an
hour, where a link carries so little that a ping's answer travels alone; 0.3% more at 2 million (one pair). The machine was so busy that in two
of these six pairs both runs missed their marks, and in one only the new code did (p99 3.3 s against 2.2 s).

The cuts among wallets, connectors and notaries needed no change. A wallet routes round a connector that does not answer, and members
publish to the log what the collector does not bring them.

## What remains

- A detour has one go-between. A party that can reach no replica, or only one that cannot reach the leader, is down for that ledger.
- Two wallets that are cut off from each other cannot pay each other.
- Relayed messages share the log's link. Each member may put 16 MB a second on it, and many hostile members together could slow commits.

## Two faults of time, found on the way

After all replicas were paused, the leader took the jump in its clock for a bad clock, and a claim sent 4 s or more after its escrow's expiry
succeeded. It now waits for a round of heartbeats (bdecc2f). And a leader whose clock was 20 s behind did not ask for verdicts. It now goes
by the median if that is later (7a8fb8e). The median wavers, so a small step back must not count as a clock put back, which repeats every question.

## The limits on a detour

A link ends when the peer's kernel has acknowledged nothing for about a second, however busy either machine is. A cut hides that from the peer, so the end that knows seeks it,
three times if it has nothing more to send. If a dial has been refused meanwhile, the peer may be restarting, and the direct route has 600 ms more.

Whoever sent the ping turns to a route that has beaten the present one twice, unless messages are still arriving at both ends. After
5 s on a detour each ping also tries the direct route. A replica relays 16 MB a second for a member, counting 512 bytes more for each message. The member keeps to that for each ledger apart.
A Turn counts as 256 KB. One that is beyond the allowance begins no session, but still ends the old one.
A replica has at most 512 KB of all members' messages, and one more message, unread in its link to another. It follows each 128 KB with an `Echo`, whose answer shows that they have been read.
The rest wait in 32 MB that the members share, and take turns. What does not fit is dropped.
