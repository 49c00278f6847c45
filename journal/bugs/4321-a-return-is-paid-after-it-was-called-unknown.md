# 4321. A return is paid after the gateway has said that it never will be

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: an independent trial
- Tests: `TestAReturnThatWasCalledUnknownIsNeverTaken`

**How it showed.** A pacs.028 that names a return only by its `MsgId` overtakes the pacs.004. It is answered `RJCT AG09`, so the hub frees the money. The return then arrives, and is paid.

**Cause.** The bar is kept under the return's `RtrId`, which the request does not have.

**The fix.** Such a request gets an admi.002, which says nothing of the return. The hub gives the `RtrId`, or sends the return again.
