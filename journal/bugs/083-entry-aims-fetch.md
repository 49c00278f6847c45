# 83. Another firm's directory entry makes a wallet send GET to any private URL of its provider

- State: open
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAnotherFirmsEntryCannotAimAWalletAtItsProvidersNetwork`, `TestAWalletsListedURLCannotAimUsAtAnyPrivatePath`

**Seen at ccfae1d** (real nodes in one process): "A's wallet sent GET /internal/jobs/purge?all=1 to ..., a private address of another firm's choosing"; each test failed 1 of 1 run, 0.3 s and 1.2 s.

**How it shows.** A hostile wallet signs an entry whose `api` is a private URL that ends in `#` or `?x=`. It then asks the victim for a grant or a quote under that URL. The victim fetches it, with the attacker's host, path and query. The body of the answer is not shown to the attacker.

**Promise broken.** `openpayments/fetch.go`: nobody may "aim us at the provider's own network". The threat model trusts "no other party's ledger or wallet".

**Cause.** `keysOf` (`address.go`) and `price` (`quote.go`) use the unguarded `neighbours` client for any URL under a listed `api`. `directory/entry.go` checks only that field's length. The `#` or `?` cuts off the path that the wallet adds.

**A way to fix it.** In `listed`, ignore an `api` that is not a plain http or https URL without user, query or fragment. Then dial private addresses only if the operator's own settings allow it, as the demo's would; otherwise any private host can still be reached, with a fixed end to the path. Not tried.
