# 650. After a restore, a standby takes a new escrow for the lost one that had its ID, and does not claim

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the ledger
- Tests: `TestAStandbyClaimsAnEscrowThatHasALostOnesID`, `TestAForwardClaimsAnEscrowThatWasExecutedAndIsHeldAgain`

**How it showed.** A restore lost a held universal escrow. The customer repeated the order, so the ID came again with other terms. The connector forwarded it and died, the receiver accepted, and the standby did not claim. The connector lost 50,000, in 2 runs of 2 on real processes.
By reading we found a sibling: a forward that had seen its incoming escrow execute did not claim it when a restore had it held again.

**Cause.** The fix of [bug 562](562-running-connector-after-a-restore.md) had the ledger show its escrows again, but kept most of what the lost history had taught. Bugs 651, 652 and 654 to 656 have the same cause.

**The fix.** At a setback, nothing that a ledger has shown counts until it shows it again (`connector/restored.go`).
All that a venue learns from its stream is now one value, a `reading`, and a setback replaces it with the one that a start makes. The stretch of the stream that reveals the setback is read after that, and no longer before.
Two things are kept, or a ledger that lies could shed them by pretending to go back: the proof that it has forged a signature, and the forwards, which hold room and money on other ledgers.
A forward is marked as unshown, until the ledger shows an escrow with its ID, terms, amount and expiry.

**What it costs.** After a setback the executions of the last two gaps are read and checked again on the other ledgers, as at a start. No format changes.

**The tests.** Both fail without the fix. The case that first showed it was rerun once, and the standby claimed.
