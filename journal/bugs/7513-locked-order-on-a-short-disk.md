# 7513. An order that has locked its hops at once hangs while its ledger is short of disk

- State: fixed
- Class: D
- Takes: an atomic order over distant ledgers, just after its own runs short of space
- Found by: an independent trial
- Tests: `TestAnOrderWhoseLocksHaveLeftEndsOnAShortDiskAndNoOtherLocksAtOnce`

**How it showed.** The first atomic orders after the disks ran short got no answer in 25 s, nor did reads of them, though their deadline was 5 s.

**Cause.** Their Locks had left before the ledger refused the sender's escrow. The wallet must record the end of such an order, and waited for that. But it gave the `Void` no deadline, so the ledger took it for a new order's, and refused it. This is the twin of [7502](7502-a-confirmed-order-hangs-on-a-full-disk.md).

**The fix.** The `Void` has a deadline if this process has sent Locks for the order, which then ends as `refunded`.
A wallet used to lock at once again 10 s after the last refusal for space, which would now let each later burst of orders be written below the floor. So it also waits until its ledger has made an escrow.

**Not chosen.** The note's `Locked` is also set for any key that an earlier process, or the time lost in a restore, may have had. A customer can make any number of those.

**Cost.** A ledger at its floor writes one record for each order that locked at once before its wallet heard of the shortage. The first payments after a shortage lock the sender's escrow first.

**Not covered.** By our reading, a new order whose key a restore has left in doubt still waits for space, if it fails while the disks are short. We did not try that.
