# 2424. Nothing deletes archives, so a disk fills in the end and its ledger refuses work

- State: open
- Class: D
- Takes: plain use
- Found by: a review
- Tests: `TestACustomerWithNoMoneyCannotFillItsLedgersDisk`

**How it showed.** This is item K24 of a review of 4ac16274, which read the journal and ran nothing. Disks fill in the end and the ledger refuses work, and any customer can write for free.

**Cause.** Nothing deletes archives; by design. Sources: README.md.

**It needs a new feature.** A refusal is a final answer, which promise 7 keeps for good, so its record cannot be left out or deleted. A rate limit already slows a customer, but bounds no total.
That takes a quota of unpaid orders for each account, kept on the ledger, and a way for the provider to lift it. Paid history would still grow for ever. No fix has been tried.
