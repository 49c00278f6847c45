# 2352. An order from a closed account uses up its key, and blames a connector

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F52, on the unchanged programs of 4ac16274. An order from a closed account uses up its key, and blames a connector.

**What was tried.** No fix has been tried yet.
