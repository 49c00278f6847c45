# 776. A stranger's bills bury an account's history under empty pages

- State: fixed
- Class: E
- Takes: a hostile stranger
- Found by: a tester of the fixes
- Tests: `TestBillsLeaveNoEmptyPagesInAnAccountsHistory`

**How it showed.** A stranger with no account made and completed 16,609 bills in a customer's name, in 70 s. The customer then read 166 empty pages, for 15 s, before its newest payment. This came with the fixes of [771](771-completed-bill-opens-again.md) and [773](773-bills-lost-with-the-disk.md), and is in no release.

**Promise broken.** One party's flood slows nobody else (P52).

**Cause.** A bill's terms and its completion are *inscriptions*: voided slots of its account that only keep a text. The ledger listed them in that account's history, where they filled pages that a customer's token may read only ten of in a second.

**The fix.** The ledger leaves inscriptions out of its index by account (`store/history.go`). They are only ever read by their slots. The wallet has no account of its own to put them in: its other records are also slots of customers' accounts.

**What it costs.** The ledger now looks at the first byte of a void's note. No stored format or message changes, and the index is each replica's own, so replicas of different releases can run together.

**What it does not cover.** What a replica of an earlier release has indexed stays in the account's history there, so upgrade a ledger before its wallet.
Inscriptions are still in the history of the whole ledger, as everybody's payments are, and whatever reads that must pass over them.

**The test.** It fails without the fix, where the first page is empty, and passes with it.

On real processes, after 6,760 such bills, the newest payment is on the first page, where it came after 67 pages and 4.9 s.
