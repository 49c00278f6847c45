# 55. With a wallet's revoked key, a thief can still pay that wallet's customers in any other sender's name

- State: open
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestARevokedKeyCannotPayInAnothersName`

**Seen at ccfae1d** (real processes): "B:1 is shown a payment from A:7, paid, with the memo "sealed with the revoked key""; 2 of 2 runs, 32 s. The control is not shown.

**How it shows.** B's wallet revokes a stolen key, and everybody hears of it. The thief then pays B:1 with a letter that names A:7 as the sender. The wallet accepts, and records it so. The money is the thief's own, but the sender and memo are false, and this never ends.

**Promise broken.** promises.md 10: "A revoked key opens no link and starts no payment".

**Cause.** A letter's secret is shared, so the reader's key can write one too. `Postbox.Open` tries every key that the node has held, and `invitationIn` checks only the writer's. `Connector.revoked` has the same gap.

**A way to fix it.** Return the reader's key too, and take no escrow under a revoked one that was prepared after the revocation was known. A rough trial tries this with the revocation's `since`, and the test passes. But `since` is backdated, and `TestAStolenKeyBringsNoOffer` then fails. If the terms name the stolen key, the thief can also claim by itself, so the history needs the same check.
