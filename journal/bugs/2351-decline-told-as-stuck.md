# 2351. A declined payment is told as "stuck on its way"

- State: open
- Class: B
- Takes: a restart
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F51, on the unchanged programs of 4ac16274. A declined payment is told as "stuck on its way".

**What was tried.** No fix has been tried yet.
