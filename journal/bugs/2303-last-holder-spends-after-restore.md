# 2303. The token of an account's last holder works again, and spends the new holder's money

- State: open
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F3, on the unchanged programs of 4ac16274. The token of an account's last holder works again, and spends the new holder's money.

**What was tried.** No fix has been tried yet.
