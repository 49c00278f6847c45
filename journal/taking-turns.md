# Serving peers in turn

**Problem.** Three attacks on 774206f ([a theft](claims-under-dust.md), [a stopped log](log-shares.md) and [late refunds](verdict-turns.md)) were one fault: work that saves money waited in a first-come queue that
another party could fill. Each node had its own hand-made defences, and each had a gap. The shell, which feeds every core, had the
plainest: a round took up to 150 ms of whatever had arrived first, and nothing measured what a peer's messages cost.

**Decision.** One package, `flow`, has a fair queue, a token bucket and a shared room, and every node uses those. The shell keeps a
queue for each peer, and gives each 2 ms of a round (6 ms for a ledger's replicas and notaries). The simulator runs the same
scheduler, and can now charge time for bytes and signatures.

| Simulated floods | Seeds | Theft from a connector | Refund over 2 s late |
|---|---|---|---|
| The cores of 774206f, under the new shell | 145 | 1 (the first seed) | 11, by up to 12 s |
| The first cores with fair queues | 150 | 0 | 2, by up to 2.4 s |

The first row shows that a fair shell is not enough: most of the waiting was inside the cores, in streams and logs that one honest peer
carries for many parties. The simulator was not told the attacks. It draws dust and mutated copies of overheard messages, and aims them near honest deadlines.

## The queue

We chose start-time fair queueing over deficit round robin. With round robin a light sender waits for a quantum of every heavy
one, and the quantum must be tuned to the unit of cost, which is bytes in one place and signatures in another. Start-time queueing
has no parameter, serves a sender that was idle next, nests by a path of names, and lets a cost be added once it is known.

As published it has a flaw for our use. Its clock moves only when a busy sender's turn comes, so an attacker with endless new names
(accounts, say) is always served first. Our clock also moves by each busy sender's part of every item served.
`TestEndlessNewNamesStarveNobodyAndAreForgotten` holds that.

The lane for work that saves money has eight times the share of its siblings, and no absolute priority. Anyone can send a claim that is
false, and under strict priority that would stop everything else.

## What a peer is charged

An input is charged for its bytes before its turn, and for the measured time of its step afterwards. A table of costs by message would
be deterministic, but it covers only what we thought of: a short `Watch` can cost a scan.

We reasoned about, and did not build, carrying a large overrun forward as a debt. On a shared machine a step that loses its CPU looks
30 ms long, and an honest peer would then sit out fifteen rounds. A debt also buys no latency: a node with nothing else to do serves the
debtor anyway. So an overrun only ends its sender's round, and each core must bound the work of one message.

## Below the shell

- **Decoding.** Four megabytes can encode four million empty items, which take a hundred megabytes in memory. A peer's message may now
  have 65,536 list items, and one more for each 16 bytes. Our own checkpoints are exempt.
- **Handshakes** cost CPU before we know whose they are, so each host got 400 a second. That alone let a stranger at a member's address delay it by
  2 s, as a review showed. So a member now names itself with a ticket in its first message, and has a limit of its own: the same test takes 2 ms. With that, 25 a second is enough for a host or a member.
- **Dialling again** gave a peer a fresh window each time. We first put off reading a new connection until the core had heard of it.
  That was wrong: a notary's consensus packets must flow while its core is busy, and a test said so. Now a peer may have only one connection
  of which the core has yet to hear.

## Costs in the simulator

A simulated machine takes 100 ns for a byte, 100 µs for a signature check and 5 µs for a step: one slow core on a link of
80 Mbit/s. We first thought of making everything twenty times slower than a real machine, so that small floods would do. But a block of the
committee's log has a fixed size, and twenty-fold signatures would make one honest block break the bound. Signature checks are counted, not
estimated, so a defence that avoids a check gets the credit. The counter is the program's, which is why these seeds run one at a time.

The first sweep of the new cores failed 6 seeds of 60. In two, junk escrows made a connector call its ledger slow, which we fixed. The
sweep also had a mistake of ours: ordinary seeds sometimes shrink a ledger's chunks to 1,500 bytes to
exercise paging, which caps it at a few hundred escrows a second. Floods now use production's sizes.
