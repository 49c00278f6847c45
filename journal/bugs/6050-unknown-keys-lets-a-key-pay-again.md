# 6050. After `relay ledger waive --unknown-keys`, a repeated order pays again

- State: fixed
- Class: A
- Takes: a restore, a connector that stays away, and the operator's word
- Found by: a review (K5)
- Tests: `TestAKeyPaysOnceThoughTheOperatorWaivesUnknownKeys`

**How it showed.** In the test a restore loses a payment that only an absent connector can show. After the waiver its order is repeated, and the receiver has 200 for an order of 100.
The operator has little choice if that connector never returns, since keys with no time, such as a payroll's, are refused until then. This is what [bug 2404](2404-a-waiver-lets-a-key-pay-again.md) left.

**Cause.** No record of the key is left within reach, and the waiver takes that for a new key.

**The fix.** That cause was wrong by one copy. A payment that has reached its receiver has its stub in the last hop, which the receiver's wallet can read. The waiver now has every other ledger's wallet replay those, as the connector would have. Old keys stay `unavailable` until all have reported, so the sender is charged once and its repeat is told `paid`.

A wallet reports only when nothing more can arrive: no offer from before the restore is held, and its own ledger has put back what it can. It does not report if a last hop has no stub that its origin can read. A waiver from before format 4.4 keeps its meaning, since the evidence may be gone by now.

| Option | Verdict |
|---|---|
| Receivers' wallets replay, on the operator's word | Chosen. It costs nothing in any other restore. |
| Delete the flag, and refuse keys with no time for good | One dead connector would end payrolls and Open Payments at that ledger. |
| Save each key with a witness before answering | A round trip for every order, and the last hop is such a witness already. |

Our first try went on waiting for a connector that had reported to the receiver's ledger and was then waived. The simulator found that in 2 runs of 700.

**Tests that changed.** The simulator's audit no longer excuses a second payment after a waiver. `TestAPaymentThatOnlyAQuietConnectorKnowsIsInTheLostWindowAndChargedAtMostOnce` wanted the sender uncharged, and now wants it charged once.

**Cost.** Old keys wait for every wallet in the directory, and for offers from before the restore to end, which can take an hour. They wait for the connector itself if a payment has no readable stub, or if two connectors are away from a receiver's ledger that was restored too.

**What is left.** A receiver's wallet that lies can have its customer paid twice, which is [7996](7996-a-receivers-wallet-hides-a-payment.md). The same flag also opens a ledger that lists `untraced` payments, which is [7940](7940-an-untraced-payment-pays-again.md).

**Why it was missed.** It was documented, so the simulator excused a second payment after a waiver. lab/life waives nobody, and lab/check's connectors come back.
