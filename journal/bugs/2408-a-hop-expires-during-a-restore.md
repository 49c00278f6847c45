# 2408. The suspense account or a connector bears a universal payment whose hop expired during a restore

- State: open
- Class: A
- Takes: operator's act (restore)
- Found by: a review
- Tests: `TestAUniversalPaymentIsPaidOnEveryHopThoughItsFirstExpiresInTheOutage`

**How it showed.** This is item K8 of a review of 4ac16274, which read the journal and ran nothing. After a restore the suspense account or a connector bears a universal payment whose surviving hop expired during the outage, and a payment is gone if its sender's ledger lost it and the connectors keep quiet.

**Cause.** Universal hops expire while another ledger is down. Sources: 1001, 1251, 1581 ("fixed").

**What was tried.** No fix has been tried yet.
