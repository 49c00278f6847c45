# 2310. A deposit is in neither of two adjoining exports

- State: open
- Class: B
- Takes: an export as its period ends
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F10, on the unchanged programs of 4ac16274. A deposit is in neither of two adjoining exports. It does not show in every run.

**What was tried.** No fix has been tried yet.
