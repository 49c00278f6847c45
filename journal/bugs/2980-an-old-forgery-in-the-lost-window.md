# 2980. A thief's forgery that an earlier release credited is credited again, if a restore after the upgrade loses it

- State: open
- Class: A
- Takes: a stolen wallet key, a hostile connector, an upgrade, and then a restore from a backup older than the forgery
- Found by: a review
- Tests: `TestAForgeryThatAnEarlierReleaseCreditedKeepsItsIDThoughARestoreLosesIt`

**How it shows.** This is what remains of [bug 2829](2829-a-forgery-in-the-lost-window.md). After a revocation, a connector with the stolen key pays its own money to a customer, with a forged letter. An earlier release tells of that as a transfer.
The wallet is upgraded, the ledger is restored from a backup older than the forgery, and the connector puts the escrow back. It is now a payment with no sender, under another ID, so a bank's core would credit it again. This was shown in the wallet's core alone.

**Cause.** The earlier release chose the ID by whether it believed the letter. The restore loses the record of that choice, and the upgrade's mark too.

**Why no choice of ID is right.** Take two histories that share a backup older than the revocation. In one the escrow came before the wallet knew of the revocation, and was told of as a payment. In the other it came after, and was told of as a transfer.
The entry dates the theft, and not when the wallet heard of it. So after the restore, a wallet with a new disk has the same rows, escrow and directory in both. It takes the first, which is what every honest payment in the lost time needs.

**A way to narrow it,** not built. A bank's core could be asked which of the two IDs it has, which needs a new call in its interface. That does nothing for webhooks.

**To avoid it,** take a backup once the wallet is upgraded, and restore from none that is older.
