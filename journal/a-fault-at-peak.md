# Handshakes after a fault

**The problem.** Three bugs had one cause. A wallet that restarted missed acceptances ([1500](bugs/1500-restarted-wallet-misses-timely-accepts.md)), a lost site kept customers out for 3 s ([1007](bugs/1007-lost-site-fails-on-meridian.md)),
and `national` with standbys spent three minutes in takeovers ([2100](bugs/2100-national-with-standbys-never-starts.md)). A node that starts makes hundreds of handshakes, and on a full machine those delay everybody else.

**The decision.** A restarted wallet routes by its saved listings, and links by degrees. A leader tells a starved node from a dead one by whether its machine acknowledges. On a starved machine it leaves pairs as they are.

These are single runs on a machine of which other programs took half or more, so the counts are better evidence than the times. **None of the three bugs is shown to be closed.**

| Change | Run | Before | After |
|---|---|---|---|
| Connectors whose listings were saved are linked to ten a second while payments pass | All 40 of Meridian's wallets restart at 2 million an hour and the longest beat, on 18 shared cores: `timely_unpaid` | 2,448 | 48 |
| | Until the last wallet was ready | 10.4 s | 3.2 s |
| Those listings' signatures are checked after the offers are in | A profile of a wallet's start: CPU before its first step | 75 ms, of which 26 were those | Not measured again |
| Both | The whole of `brink` for 60 s, likewise | 177 and then 2 on 32 quiet cores. It was not run on these. | 25 |
| A full machine excuses little if the silent node's machine acknowledges nothing | The umpire's test, with 1.5 s of lag: until the choice; and just after an election | 2.1 s; 2.1 s | 1.1 s; 0.6 s |
| A leader whose lag is beyond measure waits 16 s | 808 processes on four cores, for a minute of load: takeovers of live nodes | 99 | 1 |
| A node that was replaced while short of CPU rests | The same on three cores, before the last change: takeovers after the start, with those of the shutdown | 86 | 106 |

The first pair of runs did not get the same CPU, so some of that gain may be luck. The count of links does not depend on that: a restarted wallet dials about 15 connectors at once, and not 300.

## A restarted wallet

A trace of its inputs showed the offers in after 200 to 300 ms, and then 1 ms of its CPU for each connector, for as long as the machine would give it any. The other end costs as much. Forty wallets thus asked for some 25 s of CPU at once.
To pace those handshakes had been tried twice, and only moves them. A wallet in a large network already does without them, so one that has saved listings now does the same, and ends with the same links as ever.
What is left is the start of a process, a quarter of which is libraries' tables, and the links between wallets and to other ledgers.

## A lost site

With CPU to spare, `lost-site --on small` at 6 million an hour met every mark, with an outage of 1.76 s. The election took 0.67 s, the choice 0.05 and the new wallet's start 0.25.
The same seed on a fuller machine had 2.85 s. The election took as long, but the choice took 0.59 s and the start 0.7. The leader was waiting in case the old wallet was only short of CPU, though that one's kernel had acknowledged nothing.
Links already told of such stalls, for detours, so the umpire now hears of them too. We have no pair of real runs that shows the gain. A paused process on a full machine is still waited for, since its kernel acknowledges.

## The storm of takeovers

The logs of two of `national`'s machines showed a wallet's pair trading places 20 times in 150 s. The gaps were of two kinds.

- **About 5 s,** which is the longest that a lack of CPU excused, and the time to start. Each successor greets 400 wallets, and was silent for longer than that.
- **1 to 2 s.** Two failed dials replaced a node at once, with no excuse, from a second after it was chosen. On a starved machine it did not listen by then.

We then had the umpire log its reasons. On four cores, 34 live nodes were replaced for 4.3 s of silence, and 65 for being slower than their standbys. An idle standby always is quicker on a starved machine, and would be as slow with the load.
The measure of lag stops at 4 s, and so said nothing of how starved the machine was. At that ceiling the leader now allows 16 s, which also ends the comparison of speeds. A killed node is still replaced at once.

**The rest has shown no gain.** Our small storm had hardly any pair that changed twice, which is all that it prevents. We kept it for a leader on a calm machine whose firms are on starved ones, where the leader's own lag excuses nothing.
Its price is that such a pair has no standby for up to 30 s.

| Option | Why not |
|---|---|
| The leader doubles its patience at each takeover | It forgets that at an election, and starved ledgers had several. It would also slow the second of two real faults on a calm machine. |
| Each node tells the leader its own lag | It is the better evidence, but needs a new field, and the rest gives most of it with none. |
| The leader remembers for some seconds that it was starved | One bad moment would then delay a takeover on a machine that has recovered. |
| A successor greets nobody | Wallets then stay with a paused predecessor: [bug 2200](bugs/2200-slow-greetings-hide-a-successor.md). The greetings are still most of a takeover's cost. |

## Two workloads that could not be passed

`stalls` and `laggards` judged the payments that began from 3 s after one fault **until the very start of the next.** Those that were then under way met the next fault, and counted against the recovery from the last.
In `stalls --on small` at 16 million an hour, the network was as quick as ever within 2 s of each stall, and missed two marks with 95.9 and 98.3%. The late payments that we found had all begun in the half second before the next stall.
The third mark, which no stall follows, had 100%. No network whose payments take over 50 ms could have met the first.

Each such window now ends a second before the next fault. The payments, the faults and the limits are the same, and the 1% that may be late is of fewer payments. What is lost is the judging of that one second.
The earlier figures in [the page on stalls](stalls-and-surges.md#the-workload-stalls) and [that on slow machines](laggards.md) have this error, by about a payment's time divided by the window's. That is up to a tenth on a full machine.

**Our wrong guess** was that the door recovered too slowly. We read the gate first, and the times of the late payments only afterwards.

## Other workloads

These are single runs on 18 cores that other programs shared. The first two came before the changes for the storm of takeovers. None had a breach of money or of time.

| Run | Result |
|---|---|
| `laggards --on small`, 12 million an hour | All seven machines were cured in time, even by the old marks. It was not run on Meridian. |
| `fresh-wide` | It passed, with 99.44% of the besieged paid. It took nine cores, so its miss on ten was probably for want of CPU. |
| `stalls --on small`, 16 million, on a new seed and by the new marks | It passed, with 100% in each window. 4% of all orders were told `busy`. |
| `starved-start --on small-universal`, 14 million, with 12 cores for the nodes | It passed, and paid 67% while it had three of them. |
| `rush`; `race` at the longest beat; `grief` for 120 s | They passed. |
| `storm` | Its refunds were within their bound. **It missed three marks:** in the second of the deadlines only 26% of other payments were prompt, and they waited longest for their verdicts. |
| `flood` for 150 s | **It missed** in the last flood, of all attackers together, with 89.8% within a second, and so over the whole run. One notary's attack fell on a committee that was out of use. |
