# 2317. A connector goes on paying out while its claims hang, and loses up to 86% of an account that is capped at 50%

- State: open
- Class: A
- Takes: one one-way cut
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F17, on the unchanged programs of 4ac16274. A connector goes on paying out while its claims hang, and loses up to 86% of an account that is capped at 50%.

**What was tried.** No fix has been tried yet.
