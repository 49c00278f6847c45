# 2334. The name check confirms another person ("Lin An" for Li Nan), and the order is paid

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F34, on the unchanged programs of 4ac16274. The name check confirms another person ("Lin An" for Li Nan), and the order is paid.

**What was tried.** No fix has been tried yet.
