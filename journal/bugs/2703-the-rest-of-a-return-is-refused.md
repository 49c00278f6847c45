# 2703. After a restore, the rest of a partly returned payment is refused as `already_posted`

- State: fixed
- Class: B
- Takes: a restore that loses a partial return to a pooled account, and puts it back
- Found by: CI
- Tests: `TestARestoreKeepsFeesAndTheLimitOnReturns`, `TestAReturnThatIsPutBackDoesNotHideOneThatIsLost`

**How it showed.** The first test failed now and then: whenever the core had posted the first return before the restore. The rest was refunded, and no money was lost. The test now waits for that posting.

**Cause.** The fix of [bug 2771](2771-returned-twice-after-two-restores.md) declined a return if its original had one in a lost window, even one that was put back.

**The fix.** Each posting of such a return also marks every prefix of a name: eight digits of its ID, and its cursor. If an original has a return in a lost window, the wallet reads those names from the core, a digit at a time.
It declines only if some return has no cursor that the ledger still has, and the core has been told of all that ended before the offer.

| Other ways | Why not |
|---|---|
| Decline only if the sender's ledger was restored too | A third ledger's hop can still put the return back. |
| One mark that says "a return was put back" | It would hide a second one that is lost. The second test has that case. |

**Cost.** 24 more calls with each such return's commit. A return that was always refused before now waits for 24 more requests to the core, one after another.
