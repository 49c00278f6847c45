# 5370. `relay verify` passes a made-up receipt under a revoked key

- State: fixed
- Class: C
- Takes: a stolen key
- Found by: an independent trial (G37, K25)
- Tests: `TestVerifyWarnsOfARevokedSigner`, `TestVerifyWarnsOfAKeyTooOldToBeRevoked`, `TestOnlyAnHonestNotaryDatesAReceiptBeforeATheft`

**How it showed.** A revoked key signed a receipt for a payment that never was. `relay verify` said "Valid." with a warning, gave `"valid": true`, and exited with 0.

**Cause.** A revocation was only a warning, so that honest old receipts would go on passing.

**The fix.** A receipt that a thief could have made is "NOT proven", has `"valid": false`, and exits with 1. We first failed every receipt with a revoked signer, but that gave up more than it had to. An atomic one passes if its deadline is before the theft and at most f of its notaries' keys are stolen, since an honest notary then dates it.

**Cost.** An honest universal receipt under a revoked key fails too. Nothing in it can be told from a thief's, so it must be confirmed with the receiver's provider.
