# 7512. New orders are written below a full ledger's floor, until its replicas stop

- State: fixed
- Class: D
- Takes: a ledger that is short of space, and batches of orders that fail while their rows are being written
- Found by: an independent trial
- Tests: `TestAnOrderWhoseRowIsOnItsWayDoesNotPassForConfirmed`

**How it showed.** With replicas 20 ms apart and deadlines of about 0.45 s, 14,000 of 19,750 new orders were written as refused. The last 36 MB went in 17 s, and two of three replicas stopped. No release had this bug.

**Cause.** The fix of [7502](7502-a-confirmed-order-hangs-on-a-full-disk.md) lets a `Void` with a deadline pass however short the disks are. The wallet gave one a deadline as soon as it had asked for the order's row, and the ledger's refusal of that row comes a round trip later.

**The fix.** The `Void` has no deadline while the row is on its way. If the ledger refuses it, it is sent again a second later: with a deadline if the row was saved, and otherwise without, so that the order gets `disk_full`. In one run of the same trial, all 48,000 orders did, and no space was used.
A review found that a row which the wallet's own full queue turned away also made its order pass for confirmed. It no longer does, and that case has no test.

**Not chosen.** To give a deadline only when the row is known to be there would leave out confirmed orders whose rows a restore may have lost.

**Cost.** On a short disk, such an order waits a second longer for its error. An order whose row's write has an unknown outcome, as when the wallet loses its term, still counts as confirmed.
