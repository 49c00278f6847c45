# 63. If the answer to a token's rotation is lost, as when the ledger pauses, the client loses its grant for good

- State: open
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAPausedLedgerDoesNotCostAClientItsGrant`

**Seen at ccfae1d** (real nodes in one process): 504 outcome_unknown, then "the repeat: 404 invalid_rotation", "the old token: ... rotated or revoked"; 2 of 2 runs, 5 s each.

**How it shows.** A client rotates its token while the ledger is paused for 5 s. It gets 504, and repeats the request as told. The rotation has meanwhile committed, so the old token is dead, and nobody has the new one. The holder still sees the grant, but a standing order has stopped until the holder consents again.

**Promise broken.** guides/application.md: "429, 503, 504: Repeat the request." Tokens "can be rotated" after they expire.

**Cause.** `rotateToken` (`openpayments/token.go`) makes a random token, and inscribes only its digest. The token exists only in that one answer. A repeat is checked against the new digest, and refused. By the code, a crash or a broken connection does the same.

**A way to fix it.** Derive the new token from the signed request, and answer a repeat with it if the grant already has that digest. Tried in four lines: the test passes. Mix in a secret that outlives the wallet's disk, and consider clients that sign the repeat afresh. `continueGrant` (`grant.go`) hands out the first token in the same way.
