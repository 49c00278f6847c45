# 363. Connectors that restart together lose money, and a large network does not come back from a power cut

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestARestartedConnectorDialsOnlyItsOwnLedgersAndThoseThatGreetIt`, `TestAConnectorWithNoDiskAndNoPairsIsCalledByItsLedgers`, `TestAGreetingIsNotLostOnAFirstRun`

**How it showed.** On `meridian`, with every node on eight cores, 150 connectors were killed for a second under a light universal load. They lost 73 payments, where ccfae1d lost none. After a power cut of everything, 2 payments were paid in 250 s, and 148,889 escrows were still held.

**Cause.** The fix of [bug 210](210-ledger-dropped-and-disk-lost.md) had a restarted connector dial every replica of every ledger, in case it had forgotten one. That is 36,000 handshakes for 300 connectors, and they starved the claims.

**The fix.** Only a ledger knows who has an account there, so it does the calling. A leader already greets those connectors when it is elected. It now does so again whenever one's link has been down for a second.
A restarted connector still expects any ledger, but dials one that its pairs and disk do not name only once that ledger has spoken.
The second of silence matters: a dial that cannot succeed ends the link that the other side has just made, so a leader that called without pause could cut off a connector behind a firewall.

**What it costs.** A connector whose file and disk both lack a ledger hears of it up to 1.5 s later, or after a power cut once the leader finds the link dead, which can take 10 s. It must be reachable at its address in the directory, and the ledger must run this release or hold an election.
A standby has no address, and still dials every ledger: many that restart together on one machine were not measured.

**The tests.** The first failed with the old connector, and the second, which has real ledgers, failed without the leader's call. Both pass with the fix. In one rerun of the case with 150 connectors, none lost money and there was no breach. The made-up ledgers of bug 210's tests now greet a connector as real ones do.

One case of `TestALedgerRobsAConnectorOnOtherLedgers` then gave up in its set-up, waiting for the connector to dial a lying ledger that it has no pair with. That ledger now calls first, as any may. Its lies and the checks are the same.
