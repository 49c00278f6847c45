# 3409. One 410 pauses all webhooks for an hour, and the metric of what is owed stays 0

- State: fixed
- Class: B
- Takes: an endpoint that once answers 410
- Found by: an independent trial
- Tests: `TestAWalletShowsWhatItRunsOutOf`

**How it showed.** Six outcomes were owed, `relay_wallet_webhook_owed_since_seconds` was 0, and a reload did not end the pause.

**Cause.** The metric counted only outcomes that had failed five times, and nothing is tried during a pause.

**The fix.** It counts every outcome that the endpoint has yet to take. A pause is a [shortage](../watching.md#shortages), at a connector too, and a reload ends it.
