# 681. One faulty member's muster calls take a whole core from each of the others

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a tester of the notaries
- Tests: `TestAMemberAnswersFewMoreCallsThanAnHonestOneSends`

**How it showed.** One member of a healthy committee sent each of the others 1,000 `Call`s a second about a page of 1,024 lines. They grew slow, and refused part of a burst of orders as `busy`.
The fix of [bug 410](410-all-members-halted.md) caused it, and no release has the bug.

**Promise broken.** notary.md: "Whoever makes a lot of work delays only itself".

**Cause.** Each call has the page read, decoded and hashed. Calls counted against the limit of 1,000 old pages a second, and one takes over a millisecond, so that limit never held anything back.

**The fix.** Calls have a limit of their own: five a second from each member of each committee, in bursts of eight. An honest member sends four.

| On real processes, two runs each | Cores used by each honest member | Median payment | Busy after the caller stopped |
|---|---|---|---|
| Before | 0.94–0.95 | 97–102 ms | 8–9 s |
| After | 0.07–0.08 | 39 ms | 0 s |

The calls in those runs named a digest that is not zero, since a call with none is refused before the page is read.

**What it costs.** Of calls that a slow link delivers all at once, only eight are answered. The caller asks again in 250 ms.

**The tests.** Without the fix the member answers all 5,000 calls of the test's flood. The test also wants every call of an honest member answered meanwhile.
