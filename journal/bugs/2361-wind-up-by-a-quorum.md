# 2361. A winding up by three of four notaries gets no successor, and no atomic payment is paid

- State: open
- Class: D
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F61, on the unchanged programs of 4ac16274. A winding up by three of four notaries gets no successor, and no atomic payment is paid.

**What was tried.** No fix has been tried yet.
