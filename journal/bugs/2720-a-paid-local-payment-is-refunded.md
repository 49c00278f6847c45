# 2720. A universal payment that was told `paid` is refunded after a restore of all its ledgers, if its wallets have restarted

- State: fixed
- Class: A
- Takes: a backup that is taken while the offer is open, a restore of each ledger on its route, and a restart or takeover of the wallets at both ends
- Found by: CI
- Tests: `TestAPaidPaymentOutlastsARestoreOfAllItsLedgersWhileAWalletsDiskDoes`, `TestAnOrderWhoseEndIsLostForGoodSaysSo`

**How it showed.** [The test of a provider's life](../a-providers-life.md) met it in two of its first six seeds. The backup had the escrow, and the lost window had the acceptance, the receipt and both webhooks.
After the restore the payment was `pending` again, and then `refunded` as `withdrawn`.

**Cause.** Outside the restored ledgers, the signature was only in the wallets' memory. [2813](2813-a-posted-payment-is-refunded.md) and [2815](2815-a-restarted-origin-forgets-what-was-paid.md) had mended the cases in which a bank's core or the receiver's process outlasted the origin's.

**The fix.** An origin appends each signature to a file, with those that its sweep finds were paid while it was down. A standby follows the ledger's universal escrows, and keeps a file of its own.
The file holds at least 600,000, and is read only when a restore has frozen a first hop. The receiver's wallet keeps its latest 16,384 likewise, for an origin that has lost its disk.
An order that nobody can bring back now fails as `lost_in_restore`, whose message says that it may have been told `paid`.

**A wrong belief.** We had left the file unbuilt because it could miss that a first restore ended in a refund, and pay after a second restore from the same backup. It records such refunds too.
A node that was away throughout the first does miss one. But it then puts back a payment that truly executed, and whose refund was told as `lost_in_restore`.

**Cost.** 105 bytes on the origin's disk for each universal payment, up to 128 MB, and up to 13 MB on the receiver's. Each file is written at once and synced once a second, and no payment waits for either.
A ledger sends its universal changes to the wallet's standby too. In `lab/cost`, whose disks are in memory, wallets allocate 22,846 bytes for a universal payment, against 19,660.

**What is left** is [2991](2991-every-copy-of-a-signature-is-lost.md), in which those disks are lost too. It has this bug's first two tests, which emptied them.
