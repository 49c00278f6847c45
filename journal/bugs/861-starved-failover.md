# 861. A ledger that is short of CPU takes longer to replace its leader than it publishes

- State: fixed
- Class: E
- Takes: overload and an ordinary fault
- Found by: a tester of the old record
- Tests: `TestAStarvedLedgerKeepsItsPublishedFailover`

**How it shows.** The test tells three replicas that they wait for a CPU, though nothing is really slow, and pauses the leader. The next commit takes 0.6 s with no wait, 1.3 s with waits of 10 ms, and 2.0 s with 20 ms. The ledger publishes 1.5 s.
In the simulator, with such a failover on both ledgers and a restart of the connector, the connector still claimed with 2.5 s to spare.

**Promise broken.** A leader is replaced within the published failover. P39 assumes waits of under 8 ms, but that limit was written after a failing run, and the delay is our own timer's.

**Cause.** Followers give a leader 100 ms more for each millisecond of waiting beyond 2, up to 1.5 s. On a starved machine a working leader's round can last over a second, and a new leader would only have the same work to do again.

**What was tried.** A limit of 0.7 s in place of 1.5 s. The test then passes, at 1.2 s, but `TestALeaderIsGivenLongerWhileTheMachineIsStarved` fails: one long round costs a working leader its place.
That would trade a late failover after a fault for needless ones with no fault, which is a cause of [bug 453](453-starved-blackout.md). So it was not kept.
On one core with 30 busy loops, `tiny` paid 7% with it and 13% without. That was one run each, and such runs vary about as much.

By reading, a limit would not be enough either. A leader that only stops hearing gets the extra time twice: once before it falls silent, and once from its followers.

**The fix.** The extra time is now limited by what the ledger publishes: its failover less 0.9 s, so 0.6 s as a rule. A ledger that wants more patience publishes a longer failover, and connectors' gaps grow with it.
A leader that is deaf, or whose disk hangs, tells its followers once it has had its time, so that they do not add theirs. It sends them a rejected answer to a heartbeat, which earlier releases ignore. They only stand sooner for it, so no rule of safety is touched.
The test now covers those two faults as well. Before the fix they took up to 3.8 and 3.6 s.

We did not send heartbeats from another thread. They would keep a leader whose rounds are longer than the failover, and that breaks the same bound.

**Cost.** On a starved machine, a round of 1.3 to 2.2 s now costs a leader its place, unless its ledger publishes more. No timer could both forgive a silence of 1.5 s and end one within 1.5 s.
So `TestALeaderIsGivenLongerWhileTheMachineIsStarved` now makes its pause of 1.5 s on a ledger that publishes 2.4 s, and also one of 1 s on the usual ledger.
