# 260. A standby never claims on a pair that its connector added later, though it says that it is ready

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestAStandbyClaimsOnAPairThatItsFileLacks`

**How it showed.** A connector added a pair to a third ledger as its guide said, which changes only its own file. It forwarded a universal payment there, and was killed. The receiver accepted. The standby was up and ready, and never claimed, so the sender was refunded and the connector lost the payment.

**Cause.** A standby watched only the ledgers of its own file's pairs.

**The fix.** It watches every ledger of the directory. Following the connector's listing would not do: the standby may be down when a pair is added, and the connector when it is back. A ledger that its pairs do not name serves for claims alone, as in [bug 210](210-ledger-dropped-and-disk-lost.md).

**What it costs.** A standby keeps a link to every replica of every ledger, and sounds each. Any ledger can now lie to it as its own could, within the [same bounds](../../docs/ledger.md#a-ledger-that-lies). Neither was measured. No format changed. It made only 32 claims at a time for an outgoing ledger that its file lacks, which was [bug 302](302-burst-on-a-lacking-pair.md).

**The tests.** The test lacks the incoming ledger, the outgoing one or both, with the news in either order or from before the start. Its nine cases failed without the fix, and pass with it. `TestAForwardedEscrowIsClaimedWhateverChangedMeanwhile` no longer leaves out a standby that has lost a ledger and its disk. The case that first showed it, with real processes, now has both payments claimed (one run).
