# Full lines

**The problem.** `national` with standbys never became ready ([2100](bugs/2100-national-with-standbys-never-starts.md)). Each machine's traffic went through a tunnel that drops what it cannot carry.
Everything that a node did about a lost packet was made for a cut, and sent more packets. So a line that had once been full stayed full.

**The decision.** A link tells a lossy line from a cut by whether repeats keep getting through, and leaves a lossy one to TCP. Dials that follow a failure share a ration. Links that nobody needs are not made.

**The table.** This is `lost-machines --on small`, whose 262 processes start together as three hosts on one loopback and four cores. Each host's packets pass a `tbf` that counts packets, with a queue of 50 ms.
Idle, the network needs about 2,300 packets a second for each host. It is *calm* once nothing is dropped or dialled. These are single runs, and 107 takeovers are the first start of each pair.

| Packets a second for each host | Before | After |
|---|---|---|
| 7,000 | Not calm in 30 s, with 206 nodes unready and 208 takeovers | Calm after 27 s, with 138 takeovers |
| 5,500 | Not run | **Not calm** in 45 s, with 138 nodes unready |

## What grows with what

These are counts on an idle Meridian with standbys, which has 40 wallets and 300 connectors, before the changes.

| Traffic | On Meridian | Grows as |
|---|---|---|
| Links between wallets and connectors or wallets | 11,100 | 384 for each wallet, and one for each wallet at every takeover |
| Links between connectors and replicas | 5,200 | The network |
| Links between connectors | 1,300, of which 300 are between partners | The network, but the rest were all with the same few |
| Other links | 1,250 | The network, but for the notaries' roll call |
| Keep-alives and their answers | 10,000 packets a second | The links |
| Leaders' echoes to active nodes, and their answers | 3,400 | The network |
| Leaders' word to waiting nodes | 1,600 | The network |
| Raft | 1,400 | The network |
| All, with acknowledgements | 22,500 | |
| A dial that nothing answers | Five attempts a second at each address | The links |

## The causes, in the order in which we found them

| Cause | Change |
|---|---|
| `relay up --only` started nodes by name, so connectors took the CPU with refused dials before any replica ran. | It starts them in the order of `relay up`. With the ration, Meridian with standbys was calm on four cores after 64 s, where it had taken 97. |
| Each of a wallet's dials kept its own pace. | After two dials, the attempts to reach wallets and connectors get four turns in 225 ms, and each link that is made earns eight more. |
| A successor greeted every wallet. Two lost machines of `national` would make 75,000 links, and keep them. | Among over 64 ledgers, it greets its partner's callers at once, and has the rest hang up, twenty a second. |
| Probes of idle links were nearly half of all packets. | Among over 64 ledgers, a wallet probes a connector after 30 s. An end that only serves does so after two minutes, whoever dialled. |
| Two lost repeats ended a link, and on a lossy line a knock wins by chance. | A lossy link may be silent for 10 s, and its dials make one attempt at a time. |
| Every stall began a search, and every search that won by chance was a `Down`. | A lossy path with no money at stake waits. |
| Leaders replaced live nodes, and replicas with no leader sounded every node ten times a second. | A node on a lossy line has 4 s more, and one echo a second. A follower's vigil ends after 3 s. |
| Cores meet silence with more questions. | A choked line carries two batches a second, unless it is a log's. |
| A node that had met no other firm in 2 s called the directory's first eight members, and then the next eight. In `national` that is thousands of dials to a few machines. | Each begins at a place of its own. A wallet, or a connector with pairs, does it only every 30 s. |

## Full machines

On 288 cores the ration and the shorter greeting ended the storm of SYNs, but `national` was still not ready in three minutes. Every core was busy, and its 3,400 pairs made 75 takeovers a second.
In over half of them the leader's lag was under 0.2 s, and the node had been silent for under a second. `relay up` has replicas served first, so a leader felt nothing of what starved its firms.

| Change | Result |
|---|---|
| A leader goes by how idle its machine is. After 6 s under 30%, a node that took over in the last minute has 8 s more. Under 10%, any node has. | Meridian with standbys on four cores: 5 takeovers of live nodes at its start, against 56 and 77 |
| A takeover no longer merges the directory with itself, and writes it again. | That was 27% of connectors' CPU in the storm. It was not measured again. |

## An idle network, and the audit

Each connector had four timers for chores, which now fall due together. With fewer links, an idle Meridian's context switches fell from 6,700 a second to 4,400. It took 0.44 cores and 4,700 MB, **so it still misses its marks** of 0.4 and 4,000. Replicas' ticks are 0.26 of that CPU.

The audit now folds each seal's votes once, and not for each escrow. For 112,000 payments that took it from 23.1 and 21.7 s of CPU to 18.6 and 16.2. What is left is flat, and its memory is as it was.
To read the replicas took twice as long as the audit. Every escrow of an `Export` carries its whole seal, and is read from all three. Pages that name each seal once are the next thing to try.

## What it costs

- A cut that comes within 10 s of heavy loss is noticed up to 2 s later, or by an end that cannot knock, up to 10 s. A takeover then takes 4 s longer, if [both of the pair's lines](bugs/8040-another-sites-loss-delays-takeovers.md) have the loss. Such lines are outside the ledger's bounds.
- A wallet with many peers down finds one that has come back later: with a hundred down, in up to 6 s. Peers that went in the last 10 s have a ration of their own.
- On a machine that has long been busy, a node that hangs may be replaced 8 s later. We have since [narrowed that](bugs/7995-a-takeover-waits-after-loss-or-load.md). One that is killed, or whose machine is lost, is not delayed.
- In a large network, a wallet may quote an idle connector's old prices for 35 s after that has lost power and come back, where it was 10.
- A wallet that links to a connector just as that hangs, before its partner has been told, may wait 20 s for the successor in `national`. It routes round it meanwhile.

## What failed, and wrong guesses

- **We blamed the SYNs.** The ration alone changed almost nothing on `small`: 38,000 packets a second were offered, against 39,000. Dials were a fifth of those, and most were echoes and searches.
- **Each link's own evidence is not enough.** The network settled just at the loss where half of the links were called lossy, and the rest still made 300 takeovers in 40 s. A replica's links together show it at once.
- **Replicas that refused to relay searches** gained little, and would have blocked a detour that a claim needs.
- **Holding batches on every lossy link** was calm in 13 s, with 14 changes of route, against about 1,500. But it would put half a second on each hop of a line that loses 3%.
- A queue that is bounded in bytes favours small packets, and so starves handshakes. Our first `tbf` had one.

## What is left

Below about three times its idle traffic, the small network still does not start. A waiting node with no leader writes to every replica twice a second, and searches still change routes by chance.
A wallet's successor greets every wallet, since a wallet's two nodes have no link.
