# The first seconds of load

**The problem.** A network that said that it was ready was late for its first 3 to 12 s under load, and a ring might never catch up. Cold heaps were one known cause. The cause in a ring had not been traced.

**The decision.** A wallet links ahead to its 384 nearest peers before it reports that it has heard from everybody. A starved leader takes [the beat](the-beat.md) without waiting for the notaries. Heaps grow in fewer steps, and keep their room for five minutes. They are not touched ahead.

## The table

This is a profile of all ten cores in the first two seconds of `ring-of-two`, as shares of the nodes' CPU. Each column is one run.

| | Peers asleep, 10 million an hour | Linked ahead, 6 million | With the starved leader's beat and cheaper roles, 10 million |
|---|---|---|---|
| TLS handshakes | 21.9% | 3.1% | |
| Wallets, in all | 40% | 25% | |
| Page faults | 6.1% | 3.1% | |
| p99 of the first second; of the second | 7.4 s; 8.4 s | 4.0 s; 4.2 s, on a busy host, and 1.09 s; 0.72 s later | 1.13 s; 0.81 s |
| Ready in | 13 s | 16 to 22 s | 18 s |

**The ring's cause was its links.** In a network of over 384 firms a wallet linked only to the peers in use, and its first seconds used 300. With the dials and the listings that follow, that was 30% of all CPU, on the one thread that also takes the orders. A handshake costs about 1.5 ms at its two ends.

## Which peers

This is computed from `national`'s payments. It is the share of the peers on their shortest routes that each rule would have linked.

| Rule | 384 links | 512 |
|---|---|---|
| Fewest hops from home | 82% | 93% |
| Most notaries in common, and then hops | 88% | 97% |
| **Hops, and two more for a firm that does not trust all our notaries** | 89% | 97% |

A wallet that has payments adds one link in 100 ms, so a restart under load sets off no storm. One with a standby links ahead to only 32, since a takeover must make them all again.

## Heaps

This is `small` at 30 million an hour, in its first two seconds and six seconds later.

| Share of CPU | At first | Later |
|---|---|---|
| Page faults | 9.0% | 2.9% |
| Marking | 7.7% | 3.6% |

So cold heaps cost a tenth of the CPU for two seconds, which matters only within a tenth of the top rate. The collector's room now grows fourfold in a step, and not twofold, which should spare two collections of six. That was not measured alone.
A node that has been busy keeps its room through a lull, so a network that has been idle for a minute is still warm.

**Touching heaps before ready was not built.** An earlier trial gained about 10% of the top rate from a flat 64 MB, and nearly doubled the memory. Which nodes will be busy is not known at a first start, and an idle Meridian is already over its mark for memory.

## The onset, and greeting ahead

With links made ahead, `national` was still late for its first five seconds. A profile of a ring's first seconds showed three more costs.

| Cost | Share of the CPU | What we did |
|---|---|---|
| The key for letters between each wallet and each peer, at both ends, and each connector's check of a charter | 5% | An idle wallet shows its linked peers the charters, and both ends work out the key. |
| Everything is unbatched until the notaries have heard of the load | Not counted | For 0.7 s after a quiet time, a leader takes a beat by its own commands. |
| Ledgers list their first commits, which are slow, and every wallet checks those listings | 1% | A busy leader's first commit counts as nothing. After a failover such a listing had also set off thousands of early locks. |

This is `regional` at 24 million an hour on 32 quiet cores, with its data in memory, in one run each.

| | p50; p99 of the first second, ms | Of the second | CPU a payment over 8 s, ms |
|---|---|---|---|
| Neither of the first two | 425; 714 | 352; 568 | 3.01 |
| The beat at the onset | 406; 692 | 348; 570 | 2.95 |
| **And greeting ahead** | 340; 611 | 335; 557 | 2.83 |

The onset's gain is within the noise here, where two fifths of the cores were idle. The driver's first reading of every node's metrics took another 5% of that profile.

## Cures that made the start worse

The third run of `national` had all of that, and the new cures for slow machines. Its first second was no better, with a p99 of 3.5 s, and its late start lasted 20 s where it had lasted five. From the thirtieth second it had a p50 of 530 ms and a p99 of 850 to 1,050.
Everybody seems slow in the first seconds, and each cure for slowness then made work.

| In that run | Cause | Now |
|---|---|---|
| 132 requests for a committee to share the load | A notary said that it was loaded as soon as it was behind. | It must have been behind for 30 s. |
| 104 for a better committee. With the others, 41 were founded, and a payment took 2.8 packets from notaries and not 1.5. | Half a second of late votes has a ledger accuse a member for five minutes. | Under the longest beat that takes 3.5 s. |
| 107 leaders left crowded machines in ten seconds. | The rule needed under a second of evidence. | It waits for the network to settle. |
| 995,000 links were opened. | We took half for wallets dialling every replica of every ledger, to ask after late payments. That was wrong here, as the next section shows. A stall of the disk did add 150,000 in `regional`, with many such questions. | A wallet dials 16 ledgers for that, and then two a second. Once the network has settled, each payment that needs no question earns one more. |

**So for 12 s after the longest beat begins, the network is settling.** No ledger accuses a notary, no committee is founded unless a member is down, no leader leaves a machine for being crowded, and no wallet routes round one.
The price is that a lying or paused notary, or a slow machine, is borne for those seconds. A new leader waits them out again.

A profile of one machine in the steady state gave replicas 0.93 cores, notaries 0.54, connectors 0.39 and wallets 0.30. A quarter of the replicas' time went to checking seals, which grows with the committees that they hear from. The largest item in a wallet was the search for a route, at about a sixth.

## Settling did not cure it

The fourth run had all that, on worse machines, of which hosts took 23% on average. No committee was founded for 15 s, and 4 leaders moved in the first ten seconds. **The start was no better:** its second second had a p50 of 2.2 s, and the run paid 91%, of which 66% within a second.
So the cures were a consequence of the late start, or at most a part of it. They also came later instead: 21 committees and 200 moves, from the twelfth second on. The two runs' machines differ too much to say what settling gains or costs.

These are cores, on two of the 36 machines, from a profile that began with the load. Each has some 130 nodes, of which 10 or 12 are wallets. A profile does not see the time that a host takes.

| Second | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Wallets, in all | 0.56, 0.98 | 0.67, 0.87 | 0.68, 0.96 | 1.08, 1.15 | 0.34, 0.56 | 0.35, 0.53 |
| Making the graph of routes | 0.20, 0.26 | 0.03, 0.02 | 0 | 0 | 0 | 0 |
| Handshakes, in all nodes | 0.06, 0.16 | 0.16, 0.24 | 0.40, 0.33 | 0.18, 0.17 | 0.06, 0.09 | 0.05, 0.06 |
| Page faults, in all nodes | 0.03, 0.08 | 0.12, 0.18 | 0.08, 0.30 | 0.37, 0.48 | 0.12, 0.11 | 0.14, 0.11 |
| Moving heaps to huge pages | 0 | 0.02, 0.10 | 0.10, 0.16 | 0.09, 0.11 | 0.05, 0.11 | 0.01, 0.01 |
| The collector's workers | 0.08, 0.20 | 0.11, 0.19 | 0.12, 0.21 | 0.15, 0.21 | 0.05, 0.09 | 0.07, 0.07 |

**Wallets do about twice their usual work for four seconds, each on its one thread.** Neither machine was full. We have no profile of the slowest ones, and have not shown that this is all of the lateness. [The next section](#what-was-built-of-those) says what became of the following.

1. **The graph is stale when the first order comes.** Hearsay marks it so, and it is made only when needed, at about 20 ms a wallet. An idle wallet should make it ahead.
2. **Wallets save all their listings in those seconds.** That was a seventh of the wallets' time from the second second to the fourth, on the machine where we looked, and most of it was faults on fresh huge pages. It should wait for a lull, or save only what has changed.
3. **Heaps move to huge pages as soon as a node is busy,** which stops the node each time. That should wait until the network has settled.
4. **Handshakes.** About half were wallets dialling replicas to ask after late payments, even with the limit, and half were peers that had not been linked ahead. Linking to 512 would leave a quarter of the second kind.

**The million links are not made under load.** The handshakes of the first six seconds come to some 35 core-seconds in all, which is about 30,000 links, and 28,000 ends were opened afterwards. So nearly all were made while the network started, where we can account for about 450,000. The rest is not traced.

The credits then turn a short lateness into a long one. The slowest payments spent 4.9 of their 6.7 s before their first lock, and the rate fell to 18,500 a second by the seventh second, with those two machines far from full.

## What was built of those

A fifth run, of the same design on other machines, had **no late start at all:** a p99 of 977 ms in its first second, and 99.3% within a second over 60 s. Its load began 105 s after the nodes, and not 90. We do not know which of the two differences mattered.
A driver does wait for links and greetings, since a wallet counts those peers as unheard. A run of 300 s on a third set of machines had a late start again.

These are from profiles of all 775 nodes on six of the fifth run's machines. None of the cures was measured by itself on a cluster.

| Cost | In the first 6 s | Later | What we did |
|---|---|---|---|
| Moving heaps to huge pages | 5.3% of all nodes' CPU | 0.2% | Each node waits for 12 to 24 s. |
| The collector's workers | 7.4% | 4.1% | Nothing. |
| Handshakes | 2.6% | 0.4% | While the network settles, a late payment dials no ledger in the first quarter of its time. |
| Making the graph | 4.1% of wallets' CPU | 2.2% | An idle wallet makes it ahead. New prices and delays are written into it, so only a change of routes makes it again. |
| Checking ledgers' listings | 3.9% of wallets' CPU | 1.1% | A leader lists no change while the network settles, and a slower commit waits 0.5 s for the beat to show that. |
| Saving listings | Too little to see in this run | | Prices and first limits are saved in a lull of 5 s, or after ten minutes. |

**The saves had a cause.** The first connector that a load woke told its limits, and the last write was over a minute old, so it was due at once.
**So had the listings.** In a trace of `ring-of-two`, its 80 ledgers listed 78 times in the first seconds of load: a first commit of about 40 ms, and then none. The rule for a busy leader's first commit came too late for a leader that had been idle.

**Links ahead stay at 384.** Going to 512 would spare a wallet some 24 handshakes, once. It would also have it watch 100 more peers that it never uses, and connectors' `Room` is already 0.48 packets a payment.

**A wallet's steady cost has no large item.** It took 0.82 ms a payment. System calls were 18% of that, the API's connections 17%, the search for a route 10%, sealing letters 4% and hearsay about 4%, in 0.06 packets a payment.
At 70 payments a second it wakes 1.9 times for each, and that, more than any one task, is what sets it apart from a wallet of a dense network. On one machine, a Meridian's wallets took 0.36 ms at about the same rate each.

## The door on a sparse network

The run of 300 s refused 10,460 orders as `busy`, in bursts that outlasted each hiccup by seconds, with a third of the cores idle. We had guessed that the credits made the start long.
[A model](../internal/wallet/admission/sparse_test.go) of forty of `national`'s wallets says that they cause the refusals and the waits of 5 s, but **few of the missed seconds: what is held back was mostly late anyway.**

Each cell has the shares paid within a second, and paid, in 40 s. A *slow start* is 4 s in which payments take 2.2 s with no queue. In a *narrow start*, the network carries two thirds of the demand for 4 s.
With *slow machines*, one in eight doubles the time of each payment that ends on it. The last column is one large wallet whose route falls to half of its demand.

| Rule | Slow start | Narrow start | Slow machines | Both slow | Large wallet |
|---|---|---|---|---|---|
| Before | 85; 95 | 89; 98 | 80; 96 | 68; 91 | 47; 51 |
| Each lane has credits for 1 s of its usual demand | 82; 100 | 85; 98 | 81; 100 | 67; 99 | **3**; 51 |
| The same, but not while refusing | 82; 99 | 86; 98 | 81; 100 | 66; 96 | 40; 51 |
| For 2 s, but not while refusing | 90; 100 | **73**; 100 | 82; 100 | 74; 100 | Five tests of overload fail |
| Spare credits for 2 s of it, up to 256 | 90; 100 | **74**; 100 | 82; 100 | 74; 100 | **3**; 51 |
| **A small wallet keeps spare credits for 1 s, up to 64** | 85; 98 | 85; 98 | 82; 100 | 70; 97 | 47; 51 |

**One wallet cannot tell a delay from a queue that all share.** Both give it the same times, whatever it sends. Patience wins if it is a delay, and loses more if it is a queue, so we took the rule that costs least either way.
A machine's idle time cannot tell them apart either: the busiest machines of `national` had less of it than one machine has at its top rate.

**A stall alone refused nothing in the model.** It did once it was followed by 2 s of long waits for a CPU, as when all the nodes of a machine catch up. That counted as starvation, which takes away the line's room. So that must now last for 3 s.

| A stall of one machine in eight, and then 2 s of long waits | Refused before | Now |
|---|---|---|
| Their ledgers, for 1.5 s; for 3 s | 50; 407 | 0; 0 |
| Their wallets too | 373; 759 | 0; 0 |

A wallet that has just restarted does not wait. The price is on a machine that really is starved, which takes 3 s more of orders. These are shares paid in `starved` on `small`, in two runs each, side by side.

| The nodes are left | Refusing at once | After 3 s |
|---|---|---|
| Two cores of eight, at 12 million an hour | 33% and 43%, with no breach | 31% and 47%, with no breach |
| One core of six, at 8 million | 3.3% and 6.9%, with 270 and 12 breaches | 1.5% and 3.7%, with 554 and 50 |

The breaches were escrows held too long, and timely acceptances unpaid. Before any change on this page, the second row had 5.2% and 4.3%, with 0 and 51. No connector lost a payment.

**A surge may cost a little more.** In `surge` on `small` at 22 million, on eight cores, 53% and 58% of the surge was paid within a second, against 58% and 59% before. A payment took 3 to 7% more CPU, in all four pairs of runs that we made.
The later program had other changes too, and we have not traced that. The later move to huge pages is one suspect.

## Proposals that time out

The simulator's starved connector had paid 722 orders where its test wants 720, and an unrelated change made that 542. On other seeds it was as low as 188. Once the connector's queue was longer than a wallet's patience, it answered only questions that had been given up.

| Change | Paid of 4,800, in the worst of 12 seeds | Seeds under 720 |
|---|---|---|
| None | 188 | 5 |
| A late answer shows that the peer is working through its queue. **Not kept:** it adds nothing to the next two. | 188 | 4 |
| And a silent peer is asked for its listing once, and not for each question | 218 | 2 |
| **And a payment that runs out of time earns no credit** | 745 | 0 |
| And the peer stays silent until it has answered all that was given up. **Not kept.** | 591 | 4 |

Of 30 seeds, four still pay 685 to 706. The first four seconds pay almost nothing, since the connector rightly stops taking universal payments while its news is old.

## Wrong guesses

- We took the start on one Meridian for cold caches or first payments' extra steps. With CPU to spare and a set beat, its first second is no slower than the rest: p99 664 ms against 650.
- We thought of cheaper handshakes. By our sum a third of one is the post-quantum key, which we keep.

## What stands in the way

- **`ring-of-two` with standbys is ready in 36 s** on ten cores, against a mark of 30. Half of it takes 110 core-seconds, of which no item has more than an eighth: handshakes have that, and packages' initialisers a tenth.
- **The first second is still late near the top rate.** The beat needs 0.1 to 0.3 s to reach everybody, and what is done unbatched until then must be made up from the CPU that is spare.
- **`national` has been late for its first 10 to 30 s** on some sets of machines, and not on others.
- **A ninth of `national`'s links are still made under load,** and nearly all of them if wallets have standbys.
- **An idle Meridian takes 0.46 cores and 4.4 GB,** against marks of 0.4 and 4, and 0.73 and 4.8 before. Half of that CPU is replicas' ticks and heartbeats, at 14 wake-ups a second each, and every timeout of a ledger counts those ticks.
  A connector has 8.3 MB, of which 2.2 are live, and no item has a fifteenth of that. Compiling the commands' patterns at first use spared each process 1.4 MB of allocation as it starts.
