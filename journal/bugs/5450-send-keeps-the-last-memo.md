# 5450. The console's Send page keeps the last payment's memo

- State: open
- Class: E
- Family: tools
- Takes: plain use, for two payments in turn
- Found by: an independent trial (G45)
- Tests: none

**How it showed.** The next payment, even another sender's, went with the last one's memo unless somebody noticed it.

**Cause.** The page cleared only the amount once an order had been taken.

**The fix that we would try.** It clears the memo too.
