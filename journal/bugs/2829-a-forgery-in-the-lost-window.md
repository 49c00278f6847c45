# 2829. A thief's forgery is credited twice, if one restore loses both it and the revocation

- State: open
- Class: A
- Takes: a stolen wallet key, a hostile connector, and a restore from a backup older than the revocation
- Found by: a review
- Tests: `TestAForgeryStaysATransferThoughTheRestoreLosesTheRevocation`

**How it shows.** After the revocation, a connector that has the stolen key pays its own money to a pooled account, with a forged letter. That is credited as a transfer. The ledger is restored from a backup older than the revocation, and the connector puts the escrow back.
It is now credited as a payment, under another ID. This was shown in the wallet's core alone.

**Cause.** It is the price of the fix of [2820](2820-a-restore-and-a-new-key-credit-twice.md), which needed no attacker. An honest payment from before the revocation, and a forgery from after it, come back with the same keys, and with dates that their payer chose.
The first was announced under its payment's ID, and the second under its escrow's.

**A way to fix it,** not built. Ask a bank's core which of the two IDs it has. An endpoint for webhooks cannot be asked. A backup that is taken after the revocation closes the gap.
