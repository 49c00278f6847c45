# 2401. A receiver that was told `paid` for a universal payment is not paid after a restore

- State: fixed
- Class: A
- Takes: operator's act (restore), after the receiver's wallet died with its ledger
- Found by: a review
- Tests: `TestAReceiverKeepsAPaymentThoughItsWalletDiesWithItsLedger`

**How it showed.** This is item K1 of a review of 4ac16274, which read the journal and ran nothing. A receiver that was told `paid` for a universal payment is not paid after the restore, though the first hop survived.

**Cause.** The only copy of the signature is in that wallet's memory. Sources: 1004 ("fixed"); journal/in-flight-at-a-restore.md.

**The argument that it cannot be removed was checked, and is too strong.** It says that what survives is the same as if the receiver had never answered. That is so only because the wallet kept the signature to itself until it missed its ledger. It was a choice of cost.

**The fix.** The wallet sends each signature to its origin, with the ledger's proof, in the round in which it sees the execution. The origin keeps that as a spare until its own hop settles, and claims with it if its link to that wallet ends.
Without the fix, a wallet that died with its ledger lost the payment at 50 of 90 moments.

**What remains** is [bug 2684](2684-a-spare-signature-is-lost-too.md): the spare can be lost too. The test's first form found that at one moment of the 90.

**Cost.** One entry in a message for each universal payment. [Bug 2403](2403-paid-on-a-bare-signature.md) has the figures.
