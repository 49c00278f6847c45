# 4200. A customer with no money can add to its ledger's history without end

- State: open
- Class: C
- Takes: a hostile customer
- Found by: a review
- Tests: `TestACustomerWithNoMoneyCannotFillItsLedgersDisk`

**How it shows.** Each refused order is a record for good. It ends up in the archive, and if its key is not a UUIDv7 it leaves 26 bytes in each replica's data folder. With [a store](../object-storage.md) the disk takes only those, and the provider pays for the rest.

**Cause.** A refusal is a final answer, which promise 7 keeps for good. A rate limit slows a customer, but bounds no total.

**It needs a new feature:** a quota of unpaid orders for each account, kept on the ledger, and a way for the provider to lift it. No fix has been tried. This was a part of [bug 2424](2424-disks-fill-in-the-end.md).
