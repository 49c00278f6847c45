# 1245. A wallet whose keys are lost with its ledger gets none of its payments back, and their keys pay twice

- State: fixed
- Class: A
- Takes: a restore, and a wallet's key that is replaced or revoked
- Found by: the attack on eras
- Tests: `TestAWalletWhoseKeysAreLostWithItsLedgerPaysNoKeyTwice`, `TestALedgerAndItsWalletsKeysAreRecoveredByTheGuides`

**How it showed.** The sender's ledger was restored, and its wallet's keys were revoked, as `relay keygen --replace` does after a fire that takes both. No lost payment was put back. Each was an `unpaid` break for the suspense account, and a repeat of its key made a new payment.

**Cause.** A stub was sealed under the node's own key, and the wallet passed over any under a revoked one, since a thief could write it for any account.

**The fix.** Stubs are sealed under the keys of the wallet's rows, which a replacement inherits from the firm's identity. One under a revoked key is reinstated as `unvouched`.
The ledger keeps that as a `blocked` break, which holds back its key, and charges the customer only when the operator settles it. `settle --all` needs `--unvouched` for these.
