# 942. A stranger that floods a wallet with reads of one long record slows others' Open Payments calls to a second or two

- State: fixed
- Class: E
- Takes: a stranger, and a wallet that is short of CPU
- Found by: a developer, looking for siblings of bug 941
- Tests: `TestABillIsNoLongerInTheStoreThanItsRequest`

**How it showed.** A stranger makes one bill with 7,900 of `<` as its metadata, or one grant with as many in a field of its bare key. It then keeps 128 requests that read this record under way, some 400 to 700 a second.
The nodes and the attacker shared two cores. Another customer's slowest call took 0.6 to 1.6 s, where it takes 0.01 s otherwise. None failed. It was much the same before the fix of [bug 941](941-long-lists-stop-open-payments.md).

**Promise broken.** P52: a stranger that floods a wallet slows nobody else.

**Cause.** The store writes `<` in six bytes, so the record has 47 KB, and each request decodes it. Neither the store's turns nor the CPU are shared by source.

**What was tried.** We had `load` decode outside the store's turn. In two runs of four nobody was slowed, and in the others the slowest calls took 0.9 and 1.9 s, and even a balance took 0.5 s. So the flood takes the CPU, and not only the turn. We did not keep the change.

**Ways to fix it,** not tried. The store could write JSON without escapes for HTML, which would not help with metadata of many members. Or a source could be charged for the bytes that it has decoded.

**The test** shows only that the record grows.

**The fix.** Records are kept without the escapes for HTML, metadata is not decoded to be read, and reads take a snapshot and no lock. A record is now no longer than its request. The flood was not run again on real processes, and the CPU is still not shared by source. See [Open Payments on rows](../open-payments-on-rows.md).
