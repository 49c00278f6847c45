# 458. Callers stay linked to a hung node whose host name now leads to its successor, and a standby misses its claim

- State: fixed
- Class: A
- Takes: ordinary faults
- Found by: a tester of the fix of bug 455
- Tests: `TestALinkToASilentPeerEndsOnceItsNameLeadsElsewhere`

**How it showed.** A lone replica was frozen, started on another machine, and its host name was pointed there. A standby stayed linked to the frozen process, and said that it was ready. When its connector died later, nobody claimed, and the connector lost 50,000.
Wallets likewise never reached a moved notary, so no committee could be founded with it. Each showed in 3 runs of 3 on real processes.

**Cause.** A hung process's kernel acknowledges what it is sent, so the link never ends. [Bug 455](455-successor-unheard.md)'s fix needs the successor to call, and nobody can call a standby.

**The fix** (link/moved.go). If a peer that was dialled by name has left something unanswered for half a second, the name is looked up again. The link ends if the name now leads to another machine, and something listens there ([bug 459](459-name-moved-early.md)).
Ending every link that goes unanswered would also do, but would add handshakes and repeated requests just when a peer is starved.

**What it costs.** Two lookups a second for each silent peer that is being written to, and a timer for each link that was dialled by name. Links to numeric addresses are as before.
It does not help if a proxy in between keeps the old connection, or if only the hung process had dialled and its successor does not call. A caller learns of the move no sooner than its resolver does.

**The tests.** The test fails without the fix. Both of the tester's cases were rerun: the standby claimed, and the orders were paid.
