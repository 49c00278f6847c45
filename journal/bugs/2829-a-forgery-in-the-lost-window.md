# 2829. A thief's forgery is credited twice, if one restore loses both it and the revocation

- State: fixed
- Class: A
- Takes: a stolen wallet key, a hostile connector, and a restore from a backup older than the revocation
- Found by: a review
- Tests: `TestAForgeryKeepsItsIDThoughTheRestoreLosesTheRevocation`, `TestWhatAnEarlierReleaseToldOfAsATransferStaysOne`, `TestOnlyTheFirstStartMarksWhereOldTransfersEnd`

**How it showed.** After the revocation, a connector that had the stolen key paid its own money to a pooled account, with a forged letter. That was credited as a transfer. The ledger was restored from a backup older than the revocation, and the connector put the escrow back.
It was then credited as a payment, under another ID. This was shown in the wallet's core alone.

**Cause.** Whether the wallet believed a letter decided the ID of the credit. An honest payment from before the revocation, and a forgery from after it, come back alike, so one of them had to change its ID.

**The fix.** Belief now decides only whether a sender is shown. An executed escrow whose letter has no fault but its keys is a payment with no sender, restore or not, so there is nothing to tell apart. The row that dated each revocation is gone.
Earlier releases told of such escrows as transfers, and a bank's history is posted again after a theft. So the upgrade notes the ledger's cursor, and older ones stay transfers, unless a restore from a still older backup may have lost their records.

We first meant to ask a bank's core which ID it has. That would have done nothing for webhooks.

**Cost.** One read and one row at the upgrade. Such money no longer shows the connector as its sender.

**What it cannot mend** is a forgery that an earlier release has credited as a transfer, and that a restore then loses: the trace of that release's choice is lost with it. That is [bug 2980](2980-an-old-forgery-in-the-lost-window.md).
