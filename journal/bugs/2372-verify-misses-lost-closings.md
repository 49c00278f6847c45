# 2372. `archive verify --through` passes a notary's archive that has lost 19 of 20 closings

- State: open
- Class: B
- Takes: two committees, as after a change of key
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F72, on the unchanged programs of 4ac16274. `archive verify --through` passes a notary's archive that has lost 19 of 20 closings.

**What was tried.** No fix has been tried yet.
