# 2846. A call whose body is slow to arrive spends after its token was revoked

- State: fixed
- Class: C
- Takes: a thief who holds a call open
- Found by: a review
- Tests: `TestACallThatIsSlowToArriveDoesNotOutliveItsToken`

**How it showed.** An order's headers were sent, the token was revoked, and the body followed. The order was taken.

**Cause.** The token was checked again after the body only if its account had changed hands.

**The fix.** It always is.

**Cost.** One more check of the token, from memory, for each call with a body.
