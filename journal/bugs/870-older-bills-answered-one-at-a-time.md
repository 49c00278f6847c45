# 870. After a wallet's restart, offers to older bills are answered one for each read of the ledger, and many are refunded

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestOffersThatAreAnsweredTogetherDoNotOverpayABill`, `TestDustDelaysNoOtherBill`

**How it showed.** A wallet and its ledger's replicas were 30 ms apart. It made 600 bills and restarted, and they were then paid at 30 a second. Over 300 were refunded at their deadlines, in 3 runs of 3. No money was lost.
This came with the fix of [bug 771](771-completed-bill-opens-again.md). That of [bug 821](821-keys-and-grants-lost-with-the-disk.md) also made every bill's offers wait while one account's grants were read back.

**Promise broken.** A wallet recovers by being started again, and bills last (P12, P36, P38).

**Cause.** One goroutine answered all offers, one after another, and waited for whatever each needed from the ledger.

**The fix.** An offer that may need the ledger is put aside (`openpayments/aside.go`). Each receiver's are answered up to 16 at a time, in their senders' turns, so no account waits for another's reads. The other offers are answered as before.
The checks are the same, and room in a bill is still taken in one turn of the store. A holder's own acceptances have always run beside the rest in this way.
An account's first offer after a start also needs the history counted. Those who wait for a count now share the next one, or they would have queued there instead.

**What it costs.** Each offer takes one more look at the store. Two offers that compete for an older bill may be answered in either order. No format changes.

**What it does not cover.** One account's older bills take at most 16 offers for each round trip of a read, which is some 130 a second at that distance. An offer still waits for the pass over its own account's grants.
No offer is answered until the ledger's history has been counted to its end, which is [bug 874](874-busy-ledger-stops-all-bills.md).

**The tests.** The first three fail without the fix and pass with it. The last guards the fix itself. On real processes the same case now pays all 600 bills, the slowest in under a second.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
