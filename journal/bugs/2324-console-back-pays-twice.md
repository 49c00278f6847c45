# 2324. In the console, Back and a second try pay twice, and an order that waits is in no list

- State: open
- Class: A
- Takes: a connector that is down
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F24, on the unchanged programs of 4ac16274. In the console, Back and a second try pay twice. A waiting order is in no list, nor in `relay history`.

**What was tried.** No fix has been tried yet.
