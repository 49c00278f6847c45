# Where a waiting node watches

**The problem.** A connector's waiting node linked to every replica of every ledger, and wrote to each twice a second, because its file might lack a pair that its partner had ([2407](bugs/2407-a-standby-gap-is-too-short.md)).
On `national` that is 3.6 million links, and the network never became ready ([2100](bugs/2100-national-with-standbys-never-starts.md)). Each node that took over also dialled every wallet, even at the first start.

**The decision.** The waiting node dials the active one, says where it watches, and is told where that trades. With `standby_claims`, the active node takes universal payments only on ledgers that its partner has been seen to watch, and the waiting one is not ready until it has been told.
A node greets the wallets only if its home ledger has heard from an earlier active node.

| `ring-of-two` with standbys, 1,620 processes on ten cores | Ready after | Links |
|---|---|---|
| Every ledger is watched | Not in 100 s, after 2 million dials | |
| A trial that watched only the pairs in the file, which was unsafe | 37 s | 73,000 |
| That, and no greeting | 30 s | 40,000 |
| **As built,** one run on a shared machine | **36.7 s** | Not counted exactly. The kernel listed 33,260 open sockets. |

## The options

| How the waiting node learns | Why not |
|---|---|
| From a record on the home ledger | A home that lies could show the active node its partner's answer, and show a restarted partner an old list. A home that is down shows nothing. Either turns one ledger's fault into a loss on two others. |
| From each leader, which says whether the partner is watching there | The trust is right, since a ledger could lie only about itself. But it cannot tell a node of a ledger that it does not yet watch. |
| From the firm's entry in the directory | Adding a pair would need a new entry, and the node's directory can be as old as its file. |
| Watch everything until the partner has answered | A slow start is just when partners are late, so the storm would come back when it hurts most. |
| **From the partner, on a link of their own** | Chosen. The link is authenticated and fresh, and no ledger changes. The price is that the two nodes must be able to reach each other once, which they did not need before. |

What the active node knows of its partner passes through takeovers, and is not saved. A node that restarts while its partner is gone takes no universal payments under `standby_claims`. That gap was never safe for a lone node, and the status now says so.

## What the checks found

- **The model failed at its first run.** The active node remembered that its partner watched a ledger, dropped its pair, and so left it out of its answer to a partner that had restarted empty. When the pair came back, it forwarded at once. It now forgets every ledger that it leaves out. The variant `COUNT_ON_UNTOLD` keeps that mistake.
- **A ledger that is learnt late needs its past.** The first version only began to watch it. A payment that had been paid out more than a gap earlier was then never looked for. The node now reads back to its own start.
- **A pair whose active node dies in its first moments has never met.** A test that cut one node off at once then got no universal payment through. We kept the rule, and the test now lets them meet. To lift the rule after some silence would be safe only if the waiting node then watched every ledger, which could set off the storm again on starved machines.

## Left as it is

A standby that only claims has another key and no partner to ask, so it still watches every ledger. A node that does have a predecessor still greets every wallet.
