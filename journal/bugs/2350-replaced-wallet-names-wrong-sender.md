# 2350. History and webhooks name the connector as the sender, and a return fails

- State: open
- Class: B
- Takes: a wallet's `keygen --replace`
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F50, on the unchanged programs of 4ac16274. History and webhooks name the connector as the sender, and a return fails.

**What was tried.** No fix has been tried yet.
