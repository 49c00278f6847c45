# Where a waiting node watches

**The problem.** A connector's waiting node linked to every replica of every ledger, and wrote to each twice a second, because its file might lack a pair that its partner had ([2407](bugs/2407-a-standby-gap-is-too-short.md)).
On `national` that is 3.6 million links, and the network never became ready ([2100](bugs/2100-national-with-standbys-never-starts.md)). Each node that took over also dialled every wallet, even at the first start.

**The decision.** The waiting node dials the active one, says where it watches, and is told where that trades. With `standby_claims`, the active node lists the short gap only between ledgers that its partner has been seen to watch, and the waiting one is not ready until it has been told.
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

What the active node knows of its partner passes through takeovers, and is not saved.

## A node that has not met its partner

At first such a node refused universal payments under `standby_claims`. That narrowed promise 16, since one that restarted while its partner was gone stayed out of that mode for good.

| Option | Why not |
|---|---|
| Use the short gap anyway, as f2ee2c13 did | That release's standby watched every ledger. The model's `NO_GATE` is this, and fails. |
| Have a waiting node watch every ledger once its partner has long been silent | It brings the storm back on starved machines. |
| Have a waiting node's readiness lapse with its link, and the active one wait that long | It passes the model only by calling a sound node unready, and a restart would still refuse payments for seconds. |
| **List the gap of a lone node until the partner has answered** | Chosen. That gap needs no partner, so it is safer than f2ee2c13's. Senders' money is locked 1.9 s longer for each such hop, and a connector lists once more as its pair starts. |

`TestAStandbyTakesOverFromANodeWhoseClockIsWrong` is again as it was, and cuts one node off before the two have met.
One case is still weaker than in f2ee2c13. A waiting node that has lost its disk, and whose file lacks a pair, does not watch that pair until its partner has answered. It says that it is not ready meanwhile.

## What the checks found

- **The model failed at its first run.** The active node remembered that its partner watched a ledger, dropped its pair, and so left it out of its answer to a partner that had restarted empty. When the pair came back, it forwarded at once. It now forgets every ledger that it leaves out. The variant `COUNT_ON_UNTOLD` keeps that mistake.
- **A ledger that is learnt late needs its past.** The first version only began to watch it. A payment that had been paid out more than a gap earlier was then never looked for. The node now reads back to its own start.

## A leader's word in place of soundings

A waiting node has no address, so it wrote to every replica of its ledgers three times in each failover, to find links that a power cut had ended. On paper that is 87,000 packets a second in `national`, where all else at its target is 187,000.
The leader now writes to it that often, and it sounds the replicas only after one and a half of those periods in silence. That is still sooner than an election ends.

| `lost-machines --on small` at 1.5 million an hour, with no faults, on three busy cores, one run each | Echoes between connectors and ledgers, in packets a payment |
|---|---|
| Soundings | 6.7 |
| The leader's word | 3.7 |

Those runs were too noisy to show a gain in CPU or wake-ups. Two thirds of what is left is the leader sounding each quiet active node five times a second, which a takeover within 2 s needs.

## Left as it is

A standby that only claims has another key and no partner to ask, so it still watches every ledger. A node that does have a predecessor still greets every wallet, though in a large network [most of them slowly](full-lines.md).
