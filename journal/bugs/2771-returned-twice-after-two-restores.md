# 2771. A return that every ledger loses is credited again under a new key

- State: fixed
- Class: A
- Takes: restores of both ledgers that lose every hop of a return to a pooled account
- Found by: an independent trial
- Tests: `TestAReturnThatBothLedgersLoseIsNotMadeAgainUnderAnotherKey`

**How it showed.** A pooled customer's payment of 5,000 was returned, both ledgers lost the return, and it was returned again. The core credited 10,000.

**Cause.** The fix of [2621](2621-credited-twice-after-two-restores.md) knows an order by its key. Only returns within one ledger were marked by their originals.

**The fix.** A return from another ledger leaves [the same marks](../marks-in-the-core.md). The receiver's wallet declines a return as `already_posted` if its original had one in a lost window.

**Cost.** Sixteen more calls with each such return's commit, and on a restored ledger a few dozen questions for each restore before it is accepted. At first that also refused the rest after a return that was put back: [bug 2703](2703-the-rest-of-a-return-is-refused.md).
