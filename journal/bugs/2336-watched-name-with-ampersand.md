# 2336. "Smith & Sons" is paid, though both banks' watchlists have it

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F36, on the unchanged programs of 4ac16274. "Smith & Sons" is paid, though both banks' watchlists have it.

**What was tried.** No fix has been tried yet.
