# 90. After its clock is briefly ahead, a connector or wallet refuses payments for as long as it was ahead by

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAConnectorTradesAgainOnceItsClockIsRight`, `TestANodeWorksAgainOnceItsClockIsPutRight`, `TestABusyRequestIsRepeatedThoughTheClockWasAhead`, `TestAProposalLapsesThoughTheClockWasAhead`

**How it showed.** A node's clock jumped an hour ahead for 200 ms, while a request to a ledger was open. From then on it refused every payment over that ledger as `ledger_slow`.

**Cause.** The ledger's client took the jump for a slow answer, and stored until when the ledger was slow, by the wrong clock.

**The fix.** A stored time that could only have come from a clock that was ahead counts as past. The client keeps when the late answer came, and forgets one that lies in the future. Four siblings follow the same rule: requests answered `busy` and a connector's proposals now wait in `node.Delays`; a request's time of sending is pulled back to the present; and the saving of a connector's records is not put off.

**What it costs.** A clock that is put back ends those waits early, which is harmless.

**The tests.** The first two are the cases that showed it. They failed without the fix, and pass with it. The others cover the first two siblings; the last two siblings have no test.
