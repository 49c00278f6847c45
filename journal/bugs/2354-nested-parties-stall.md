# 2354. One customer's oversized `parties` stall the wallet for all

- State: fixed
- Class: C
- Takes: a hostile customer
- Found by: an independent trial
- Tests: `TestOversizedPartyDataIsRefusedBeforeItIsSorted`

**How it showed.** This is finding F54. Four callers sent quotes with a megabyte of deeply nested `parties`, and two thirds of another customer's orders were refused.

**Cause.** The names were sorted before the length was checked, in the wallet's core, and sorting costs the depth times the size. What another wallet sends went through the same function.

**The fix.** Text of over 64 KiB is refused unread, and the rest is compacted and measured before it is sorted. With one such caller, another's 90th percentile is now 11 ms, where it was 378.
The same function took an escaped backslash before `u0000` for the character U+0000, and no longer does.

**Cost.** Party data may have at most 62 KiB of spaces.
