# 70. One hostile ledger fills a committee's room, and payments that were accepted in time are aborted

- State: fixed
- Class: B
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestOneLedgersReplicasCannotHaveTimelySignaturesAborted`, `TestADozenLedgersCannotHaveTimelySignaturesAborted`

**How it showed.** One firm listed twelve replicas, which asked about made-up payments. An honest wallet then submitted 500 acceptances 400 ms before their deadline, and 435 were aborted, against promise 4.

**Cause.** A committee's room for undecided payments was shared by node. Each replica took half of what was left, so others had only the reserve of 64. An answer that found no room was dropped.

**The fix.** A ledger's replicas count as one caller. A dozen firms could do the same, so each wallet also has room for its answers that nobody else can take: an equal part of a further 65,536, and at most 4,096 (`observe/room.go`).

**What it costs.** A seat may hold 65,536 more payments under attack. No format changed, and speed was not measured.
While a dozen firms keep the shared room full, a wallet with more undecided answers than its part still has the rest dropped, and must repeat them. With 200 ledgers a part is 327.
The publisher's queues and the rate limits still go by node.

**The tests.** Without the fix, "of 500 acceptances that reached every notary in time, 435 were not executed", and the last verdict came 4.5 s late. With it all execute, and every verdict comes within 2 s.
The second test uses twelve ledgers. With only the first half of the fix it loses the same 435, and with both none. The two share their body, and are marked slow.
