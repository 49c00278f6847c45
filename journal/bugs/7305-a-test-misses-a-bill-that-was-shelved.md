# 7305. A test takes a bill that has just been shelved for one that has perished

- State: fixed
- Class: E
- Takes: a race between two goroutines, about once in 1,500 runs on a busy machine
- Found by: a soak
- Tests: `TestAnAcceptedOfferKeepsItsBillFromPerishing`

**How it showed.** `not_found: there is no such incoming-payment`, in 11 of 18,000 runs.

**Cause.** The test's. Its bill is three days old when its payment is counted, and is then due for the shelf. If the count came before the server's first shelving, the bill left the rows, where alone the test looked.

**The fix.** It recalls the bill first, as a request does, and asserts the same. A bill that had perished would not be on the shelf either.
