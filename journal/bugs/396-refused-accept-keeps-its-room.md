# 396. An accept that is refused keeps its room in a bill

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestAnAcceptKeepsItsRoomInABillOnlyIfItMayHaveBeenSigned`

**How it showed.** The wallet answered an accept of an offer to a bill as `unavailable`, as it does while it is stopping. The bill still held room for that offer, which keeps other payers out until the offer ends. An offer that has its room is also accepted unasked when it is next shown.

**Promise broken.** A refusal changes nothing.

**Cause.** Room is saved before the wallet is asked to sign, and only the offer's end freed it.

**The fix.** The room is freed once every call that shares it has been refused (`openpayments/trials.go`). It is kept if any may have been signed.

**What it costs.** One more turn of the store for each answer, which writes only after a refusal. A call whose fate is unknown, because it timed out or the wallet died, still keeps its room, since it may have taken effect.

**The tests.** Three of the test's six cases failed without the fix, and all pass with it. It uses a stand-in for the wallet's core; the case was not run on real processes.
