# 843. If both ledgers go back with no skip, within an hour after one, a repeat is settled by the lost payment's verdict

- State: fixed
- Class: A
- Takes: an operator's act, within an hour after another
- Found by: the developer of the fix of bug 794
- Tests: `TestARepeatIsANewPaymentIfBothLedgersGoBackUnderARunningWallet`

**How it showed.** The sender's ledger skipped, and 12 atomic orders with deadlines of their own were paid. Both ledgers, of one replica each, were then put back to old disks with no `restored` file.
The orders were repeated while the connector was cut off from the receiver's ledger. On real processes all 12 were charged and called `paid`, and the receiver got nothing. The last release had given such repeats new IDs.

**Promises broken.** P1, P6, P16 and P17, as in [bug 791](791-repeat-settled-by-a-lost-verdict.md).

**Cause.** The fix of [bug 794](794-repeat-after-two-skips.md) makes the nonce from the latest skip, where it had been made from the time. With no new skip, the repeat had the lost payment's ID.

**The fix.** When a stream becomes live, the wallet compares the ledger's cursor with the furthest that it saw before, in this process or in `seen.json`. If the ledger is short of that, and has ever skipped, the wallet notes that cursor in `skips.json` as a skip that was lost.
The sender already had a rule for those: it asks about the lost payment, and otherwise makes the nonce from the time.

**What it costs.** One more set of probes for each order, until the hour ends. No format changes.

**What remains.** The wallet cannot always tell: see [bug 845](845-going-back-unseen.md).

**The test.** It fails without the fix, both for a wallet that restarts and for one that runs on. On real processes, in each of those cases, all 12 repeats had new IDs and were refunded.
If only the sender's ledger went back, all 12 were finished and paid once. Twelve kills under load, of three replicas and the wallet in turn, noted no false skip.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
