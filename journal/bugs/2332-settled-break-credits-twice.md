# 2332. Settling an `undelivered` break credits a pooled customer again

- State: open
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F32, on the unchanged programs of 4ac16274. Settling an `undelivered` break credits a pooled customer again.

**What was tried.** No fix has been tried yet.
