# 2814. A receiver that was told `paid` is not paid after a restore, if its ledger was lost half-way through its upgrade

- State: open
- Class: A
- Takes: the loss of a ledger within moments of a universal payment, while only one of that ledger and its wallet is upgraded
- Found by: a review
- Tests: `TestAReceiverKeepsAPaymentThoughItsLedgerIsUpgradedBeforeItsWallet`

**How it shows.** It is what remains of [bug 2802](2802-a-signature-between-two-releases.md). A wallet of the release before does not pass on its upgraded ledger's word, so the origin claims nothing.
By reading, an upgraded wallet sends no signature while its ledger gives no word, and an origin that restarts after the loss cannot learn that the ledger gave none.

**Why it is open.** In the first case the origin sees just what it sees of the cheat of bug 2403. The second could be mended by sending the bare signature, and withdrawing the wallet's promise of proofs. That was not built.

It ends with the provider's own upgrade, which should take a ledger and its wallet together.
