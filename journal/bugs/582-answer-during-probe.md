# 582. A peer that answers while its name is being looked up still loses its link

- State: fixed
- Class: E
- Takes: an operator's act and ordinary faults
- Found by: a reader of the fix of bug 459
- Tests: `TestAPeerThatAnswersWhileItsNameIsLookedUpKeepsItsLink`

**How it showed.** A peer pauses while its name already leads to its successor, and answers during the lookup. Its link is ended all the same, with whatever was under way on it. It was shown with real sockets, and no harm to a payment was shown.

**Cause.** The dialler asked whether the peer was silent only before the lookup and the probe, which may take seconds.

**The fix.** It asks again after them.

**What it costs.** Nothing.

**The tests.** The test holds the lookup until the peer's answer has been read, and fails without the fix.
