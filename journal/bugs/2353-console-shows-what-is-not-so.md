# 2353. The console shows a dead wallet as up, advises a thousand times the amount, and shows old prices and impossible quotes

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F53, on the unchanged programs of 4ac16274. The console shows a dead wallet as up, advises a thousand times the amount, and shows old prices and impossible quotes.

**What was tried.** No fix has been tried yet.
