# 280. After a ledger is restored from a backup, new outcomes come under the webhook IDs of lost ones

- State: open
- Class: A
- Takes: an operator's act
- Found by: a tester of the fix of bug 62
- Tests: `TestAnOutcomeAfterARestoreHasAnIDOfItsOwn`

**How it shows.** A restore loses three payments, and three more are made. Their webhooks have the same three IDs, so an endpoint that drops repeats misses them. It is what remains of bug 276.

**Promise broken.** guides/application.md: only a repeat has the same `webhook-id`.

**Cause.** `hooks.message` (`api/webhooks.go`) makes the ID of the ledger's name, the cursor and the side, and a restored ledger gives its cursors out again.

**Why it is open.** No fix was tried. Putting the escrow's ID into the webhook's would cure it. But then an outcome that an earlier release posted would come under a new ID whenever it is repeated, and be counted twice, as in bug 278.
To change only the IDs after a restore, the ledger must tell its wallet at which cursor each of its histories began. Meanwhile an endpoint can tell repeats by `webhook-id` and `timestamp` together.
