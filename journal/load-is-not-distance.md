# Load is not distance

**The problem.** Any round trip over 8 ms was published as distance, though on a busy machine nearly all of it is waiting in one node or the other. Each such figure went to every wallet, which checked it, built a new graph, locked early, and founded committees.
Each of those added to the load. `national` on 320 cores built a graph for every hundred payments, and its notaries applied 2,400 blocks a second.

**The decision.** Links time themselves, so that no wait in a node is in a round trip. Leaders list a commit seldom, and measure only the notaries that they need. Wallets found one committee for each kind of trust before the load, from notaries that other wallets trust too.

| `ring-of-two` at 3 million an hour on ten full cores, 15 s, one run each, with no beat | Before | After |
|---|---|---|
| Hearsay a payment | 4.18 | 0.18 |
| Graphs a payment | 0.026 | 0.004 |
| Blocks applied a payment | 0.101 | 0.042 |
| Honest payments paid; within a second | 86%; 29% | 98.6%; 65% |
| p50; p99, in ms | 1,507; 5,134 | 682; 3,245 |

Both runs failed their marks. At 6 million both collapsed, and the new one paid less (43% against 62%), while tests ran on the machine's other cores. Hearsay was 0.23 against 1.2 there.

| At 400,000 an hour on ten cores, one run each | Result | p50; p99, in ms | Committees |
|---|---|---|---|
| `world`, before | Passed | 538; 1,383 | 3 |
| `world`, after | Passed | 531; 1,389 | 3 |
| `world-lying`, after | Passed | 643; 2,356 | 3 |
| `world`, with the beat and all later changes | **Failed** both marks for time | 772; 1,468 | 2 |
| `world-lying`, likewise | Passed | 867; 2,144 | 4 |

**So `world` had become slower on ten cores,** which is [bug 3870](bugs/3870-world-is-slower-on-few-cores.md). No votes were gathered in those two runs. Locking took 41 ms where it had taken 19 in `world-lying`, and the verdict 257 where it had taken 182, which looks like a beat that strain has set. A run with no beat would tell.
The host took 7% of the time, and other work ran beside them.

## Timing a link

| Option | Why not |
|---|---|
| A flat floor of 150 ms | It took graphs from 0.77 ms a payment to 0.01 in a trial, and would hide every distance of `world`. |
| The kernel's stamp on the echo's arrival | TCP stamps a read with its *last* packet. An echo that lies unread while later writes come in behind it seems to have come with them, which is just the case under load. |
| TCP's own least round trip | It does not see past a proxy, nor the benchmark's delays. It serves as the floor under a peer's word. |
| **Each write ends with the time that it left** | Chosen. The last stamp of a read and the kernel's are of the same packet, whatever came before. The two directions' clock offsets cancel. |

The echo then only carries the figures, and may wait anywhere. That spared the beat any exception for it. The cost is about 12 bytes and one clock reading for each packet, and `recvmsg` in place of `recv`.

A peer's word now counts, where before an echo could not be answered early. It can claim to be as near as TCP's acknowledgements show, which a forwarder near the asker could already arrange. Wallets still time their own payments, and ledgers still count late votes.

An echo that is read together with a handshake has no stamp, and that is common on a busy machine. Its answer is set aside once.

## Commits

A slow commit may be a slow disk or far replicas, so no stamp can take the load out. Under 30 ms it counts as nothing, and each change doubles the time over which the quickest is taken, up to 8 s. In a test, ten waves of load are listed at most five times.
We first made even the first figure wait for a series. That broke the stories in which one payment teaches a wallet that a ledger is slow, and was dropped.

A commit also does not rise to less than three beats, since a beat means load.

## Listings that hold still

A peer that a listing did not name was taken at the published bound, so each peer that linked made a new listing. In `regional` those of the start were still being passed on under load, at 2,300 a second. A node whose round trips are all zero now lists only that, once. We have no run that shows this change by itself.

## Committees

In a ring each copy trusts its own ten notaries and the next copy's. The first seven of those twenty, in order of key, are nearly always a mixture that neither neighbour trusts. So each copy had a committee that served only itself, and founded two more under load.
Members now come from the part of a club that other wallets trust too, which is the same ten for both neighbours. `regional` then has exactly four, where it had six after 14 s of load. No committee is founded for speed while a member of the present one is unmeasured, since that is taken at its ledger's published bound.

## What still grows with the square

In the second run of `national`, graphs fell from 0.010 a payment to 0.002, but hearsay took 0.33 packets a payment, against 0.20 before. We have not traced whose listings those were.
A host that takes a machine's time also delays the kernel's stamps, and ledgers list the members whose votes it makes late. Either would make news for every wallet.

By the counts, some ten firms a second listed anew, and wallets were among them, since charters were being shown again. So under a beat a round trip no longer rises to less than that beat, and under the longest it is measured once a minute.
In a large network, news of prices and delays also gathers for a second before it is passed on.

- Every listing reaches every wallet, from four sources. That is paid at the start, and bounded after it by [the gap between a firm's listings](sleeping-peers.md).
- A notary asks every other for its charters as it starts, because an empty disk cannot say with whom it sat. With 100 notaries that is 5,000 idle links.
