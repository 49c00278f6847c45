# 2311. A connector's desk calls paid trades `lost` and `kept`

- State: open
- Class: B
- Takes: a pair given up, then a lost disk
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F11, on the unchanged programs of 4ac16274. A connector's desk calls paid trades `lost` and `kept`.

**What was tried.** No fix has been tried yet.
