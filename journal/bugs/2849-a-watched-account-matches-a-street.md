# 2849. The example bank's watched account `japan:1` stops a payment from "Japan, 1-2 Ginza"

- State: fixed
- Class: E
- Takes: plain use of the example core
- Found by: a review
- Tests: `TestAWatchedAccountIsNotFoundInAPostalAddress`

**How it showed.** Party data with that postal address, or with the account `japan:12`, was found on the watchlist.

**Cause.** The list has both addresses and names, and all were looked for as names, without their punctuation.

**The fix.** An address is found only as a whole text.

**Cost.** None.
