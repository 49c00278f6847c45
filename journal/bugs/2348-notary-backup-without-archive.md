# 2348. A notary's backup says "up to date" though it could not list the closings

- State: open
- Class: B
- Takes: a missing folder, or a failed read
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F48, on the unchanged programs of 4ac16274. A notary's backup says "up to date" though it could not list the closings.

**What was tried.** No fix has been tried yet.
