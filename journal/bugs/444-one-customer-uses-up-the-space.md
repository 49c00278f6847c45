# 444. One customer's dust can use up a ledger's disks, and everybody's new work is then refused

- State: open
- Class: D
- Takes: a hostile member
- Found by: a review of the fix of bug 350
- Tests: `TestOneCustomersDustLeavesSpaceForTheOthers`

**How it shows.** This is what remains of [bug 350](350-full-disk-strands-money.md). A payment of one cent costs nothing and is kept for good. A customer that sends enough of them brings the replicas to their floor.
Held escrows settle, and no money is lost. But until an operator adds space nobody can pay, change `auto-accept`, or revoke an Open Payments grant. Each is told so.

**Promises broken.** Whoever sends a lot slows only itself, and a holder can revoke every grant.

**Cause.** Turns and memory are divided among accounts, and disk space is not.

**A way to fix it.** Not tried. The book could count what each account has had recorded, and the leader refuse the heaviest accounts well above the floor. That count must be stored, and a connector's must be laid to the senders behind it.
It would only put the end off, unless ledgers also [forget](../../docs/planned.md) old records.
