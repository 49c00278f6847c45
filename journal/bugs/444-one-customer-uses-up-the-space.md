# 444. One customer's dust can use up a ledger's disks, and everybody's new work is then refused

- State: fixed
- Class: D
- Takes: a hostile member
- Found by: a review of the fix of bug 350
- Tests: `TestOneCustomersDustLeavesSpaceForTheOthers`

**How it shows.** This is what remains of [bug 350](350-full-disk-strands-money.md). A payment of one cent costs nothing and is kept for good. A customer that sends enough of them brings the replicas to their floor.
Held escrows settle, and no money is lost. But until an operator adds space nobody can pay, change `auto-accept`, or revoke an Open Payments grant. Each is told so.

**Promises broken.** Whoever sends a lot slows only itself, and a holder can revoke every grant.

**Cause.** Turns and memory are divided among accounts, and disk space is not.

**The fix.** A ledger now [forgets](../horizon.md), so dust takes hot space for one horizon only. Once the leader's disk has under three floors free, it lays the space that is used to the senders in proportion to what they have had recorded,
and refuses one that has used more than is left (`ledger/dust.go`). A connector's share is divided by origin and sender. The count is only in the leader's memory, so a new leader gives the same sender half of what is then left,
and many accounts together can still bring a disk to its margin.
