# 2356. A wallet that is given its first `[webhook]` exits at every start

- State: fixed
- Class: D
- Takes: an old volume was moved away
- Found by: an independent trial
- Tests: `TestAFirstWebhookNeedsNoOldVolume`

**How it showed.** This is finding F56. A wallet that was given its first `[webhook]` exited at every start, once the ledger's oldest volume had been moved away.

**Cause.** The upgrade's step for webhooks stays open while a wallet has none. It later read the beginning of the history, to find which IDs an earlier release had used.

**The fix.** A wallet that has already been upgraded or founded without a webhook has no message under way whose ID must be kept. So it goes on if that history is out of reach.

**Cost.** None.
