# 2335. A closed account still matches its name, and a holder's own name in capitals or plain letters does not

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F35, on the unchanged programs of 4ac16274. A closed account still matches its name. A holder's own name, in capitals or plain letters, does not.

**What was tried.** No fix has been tried yet.
