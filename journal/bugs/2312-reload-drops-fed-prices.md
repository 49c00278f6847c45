# 2312. A reload for one pair withdraws every fed pair, and a firm quote is dishonoured

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F12, on the unchanged programs of 4ac16274. A reload for one pair withdraws every fed pair, and a firm quote is dishonoured.

**What was tried.** No fix has been tried yet.
