# 2331. Payments that are put back come again under new `webhook-id`s, so an endpoint credits them twice

- State: open
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F31, on the unchanged programs of 4ac16274. Payments that are put back come again under new `webhook-id`s, so an endpoint credits them twice.

**What was tried.** No fix has been tried yet.
