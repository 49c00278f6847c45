# 7131. A paid bill shows that it has received nothing, while old volumes are away

- State: fixed
- Class: B
- Takes: a ledger that was once restored, its volumes of that time moved away, and a wallet that then first serves Open Payments
- Found by: an independent trial
- Tests: `TestVolumesThatAreAwayHoldUpOnlyWhatIsOlderThanTheCount`

**How it showed.** A bill's account was paid 7,000, and the bill showed a `receivedAmount` of 0 for as long as the volumes were away.

**Cause.** The fix of 7201 began the one count of payments at the restore, however old that was. The count goes in order, so it waited there.

**The fix,** which is also that of 7134. The count begins at the present again. The history since the earliest restore is noted as a backlog, in a row that outlasts later restores, and is read beside the count for outgoing payments alone. No bill needs it, since the rows had none. Until it has been read, a request that it could change gets 503: the read of a payment that has no row, and a payment whose quote or bill is older than the count.

We turned down two other ways. To pass over volumes that are away would take "cannot be read" for "not paid". To keep the restore open until they are back would stop every old grant and bill after each later restore, though none of them depends on that history.

**Cost.** While such volumes are away, a read of an unknown outgoing payment gets 503 in place of 404, and bills from before the wallet first served Open Payments cannot be paid from it.

**Why it was missed.** The test of 7201 checked only where the count began. The simulator and `lab/life` make no Open Payments calls, and `lab/check` and the audit see no answer of theirs.
