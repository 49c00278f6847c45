# 6050. After `relay ledger waive --unknown-keys`, a repeated order pays again

- State: open
- Class: A
- Takes: a restore, a connector that stays away, and the operator's word
- Found by: a review (K5)
- Tests: `TestAKeyPaysOnceThoughTheOperatorWaivesUnknownKeys`

**How it shows.** In the test a restore loses a payment that only an absent connector can show. After the waiver its order is repeated, and the receiver has 200 for an order of 100.
The operator has little choice if that connector never returns, since keys with no time, such as a payroll's, are refused until then. This is what [bug 2404](2404-a-waiver-lets-a-key-pay-again.md) left.

**Cause.** No record of the key is left within reach, and the waiver takes that for a new key.

**What to try.** Save each key with outside witnesses before its order is answered, as for [bug 2412](2412-a-ledger-that-went-back-serves-on.md). A smaller step is to have receivers' wallets replay what a sender's ledger has lost, as for [bug 2408](2408-a-hop-expires-during-a-restore.md).
