# 2342. `relay fees set kenya:3 --fixed 0` ends every customer's fee

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F42, on the unchanged programs of 4ac16274. `relay fees set kenya:3 --fixed 0` ends every customer's fee.

**What was tried.** No fix has been tried yet.
