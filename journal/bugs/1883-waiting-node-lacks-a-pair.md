# 1883. While its home ledger is down, a connector's waiting node does not claim on a ledger that its file lacks

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of standbys
- Tests: `TestAWaitingNodeClaimsOnAPairThatItsFileLacksWhileItsHomeIsDown`

**How it showed.** In the simulator, a connector traded from A to B, and only its active node's file named B. Its home ledger, the sender's wallet and the active node were then killed, with a universal payment under way. The receiver accepted, and the connector lost the payment.
With the home ledger up, the waiting node took over and claimed in time. The guides say to add a pair to both files.

**Cause.** A waiting node watches only the ledgers of its own pairs, and looks at the rest when it takes over. That is [bug 260](260-standby-misses-added-pair.md) again, for a standby that cannot take over.

**The fix.** A waiting node watches every ledger once its home has been away for longer than that ledger's bounds allow. To do so always would have each connector sound every replica in the network.

**What remained** was the wait itself. A waiting node now always watches every ledger: see [bug 2407](2407-a-standby-gap-is-too-short.md).
