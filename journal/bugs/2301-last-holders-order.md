# 2301. A waiting order of a closed account's last holder is paid with the next holder's money

- State: open
- Class: A
- Takes: a receiver's wallet that is down
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F1, on the unchanged programs of 4ac16274. A waiting order of a closed account's last holder is paid with the next holder's money.

**What was tried.** No fix has been tried yet.
