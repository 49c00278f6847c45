# 7996. After `relay ledger waive --unknown-keys`, a receiver's wallet that hides a lost payment can have it paid again

- State: open
- Class: A
- Takes: a restore, a connector that stays away, the operator's word, and a receiver's wallet that lies
- Found by: a review (K5)
- Tests: `TestAKeyPaysOnceThoughItsReceiversWalletHidesItAfterAWaiver`

**How it shows.** This is what [6050](6050-unknown-keys-lets-a-key-pay-again.md) has left, beside [7940](7940-an-untraced-payment-pays-again.md). The receiver's wallet reports that its customers have had nothing, the order is repeated, and the receiver has 200 for an order of 100. A repeat that comes after the deadline is told `refunded`, though the order was told `paid`.
Unlike in [2408](2408-a-hop-expires-during-a-restore.md), the one that hides the payment gains by it. The connector need not be in league with it, and if it returns, the suspense account owes it the first payment.

**Cause.** The waiver ends the doubt on the word of the receivers' wallets, and nothing shows that one has left a payment out.

**What to try.** Ask the receiver's ledger itself for the last hops of this origin, since its replicas are taken not to lie. It has not been built.
