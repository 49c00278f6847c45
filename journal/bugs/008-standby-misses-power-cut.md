# 8. A standby does not notice that a ledger lost power, and misses the claim that it exists to make

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAStandbyClaimsAfterItsLedgerLostPower`, `TestAStandbyClaimsAfterTheOutgoingLedgerLosesPower`

**How it showed.** The connector was down. All the outgoing ledger's replicas, or its only one, lost power and were back in 0.1 s. An honest receiver then accepted.
The standby heard nothing, and the incoming escrow expired. That broke promise 2.

**Cause.** A standby only listens, and has no address at which a new leader could tell it anything. It wrote to its links only at some sign of an election, and here none came.
So it took its stream for live until TCP's keep-alive ended the link, after 10 s, which is longer than the gap.

**The fix.** A standby sends each replica an `Echo` three times in each of the ledger's published `failover`, and at most ten times a second (`Client.KeepSounding`). A machine that has restarted resets the link when it is written to.
It writes to the followers too, since one of them may come back from a power cut to replace a leader that is paused.

**What it costs.** At the usual bounds, two echoes a second between a standby and each replica of its ledgers. Other nodes send nothing more. No format changes.

**The tests.** Both run in the simulator. Without the fix, "the receiver was paid 2.03s after the cut. The standby was up throughout, and had 6.87s to claim". With it both pass, for three replicas and for one.
