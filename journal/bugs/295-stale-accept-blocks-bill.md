# 295. An accept that is cut short leaves a half-paid bill open, and unpayable for good

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the fix of bug 246
- Tests: `TestALateAcceptTakesNoRoomInABill`

**How it showed.** Two of a merchant's workers accepted the same offers, and one hung up, or the wallet was killed. A bill of 200 that had received 100 then declined every payment, after a restart too.

**Cause.** An accept takes room in the bill, and counting the offer's end frees it. The second worker's accept took room after that count, and gave it back only if it lived to hear that the offer had ended. The fix of bug 246 brought this.

**The fix.** The server remembers the latest 65,536 or more offers whose ends it has counted (`ended.go`), and refuses a later answer to one with `not_found`, in the turn that would have taken the room. Nothing but counting frees room any more.

**What it costs.** Memory for up to 131,072 IDs. A withdrawn offer that was accepted at the same moment keeps its room until its refund is counted. The memory does not outlive the process, but neither does an accept that is under way.

**The tests.** Without the fix the test's bill kept room for the payment that it had counted. With it, it keeps none. With real processes and data on a disk, no bill was stuck in three rounds of hanging up and three of killing, where 9 of 12 rounds had left some.
