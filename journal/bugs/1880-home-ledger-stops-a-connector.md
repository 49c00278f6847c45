# 1880. A ledger that lies can stop a connector, and so cost it payments between two others

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: a tester of standbys
- Tests: `TestNoLedgerCanStopAConnectorThatHasNoPartner`, `TestAHomeLedgerCannotKeepAConnectorRestarting`, `TestAHomeLedgerCannotGiveBothNodesOneRank`

**How it showed.** A connector with no standby was sent one `Outranked` by the ledger of its first pair. It ended with the status 3, which the shipped unit does not restart, so nobody would have claimed for it on any ledger.
A connector with two nodes could be told `TakeOver` and `Outranked` by turns, so that no core of it lived long enough to claim. Both nodes could also be given one rank, at which each takes every link from the other.

**Cause.** The home ledger's choice was thought to cost at most a restart.

**The fix.** A connector with no partner ignores `Outranked`. If it has a successor that it does not know of, it is only turned away until it hears of that. A connector's node begins at most two spells of waiting in the time for which a waiting core lingers.
A first node's ranks are even, and a second's odd.

**What is left.** A lying home ledger can keep a pair from trading. It could also restart both nodes at one moment, until [bug 2407](2407-a-standby-gap-is-too-short.md) was fixed.

**The tests** fail without the fix. They run the spells with a stand-in for the core, and move no money.
