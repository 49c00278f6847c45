# 941. A stranger that lists its own long bills stops Open Payments for everybody at a wallet

- State: fixed
- Class: E
- Takes: a stranger
- Found by: a tester of the clients
- Tests: `TestAReaderOfPagesDoesNotWaitForAnothersFlood`

**How it showed.** A stranger with a bare key and no account makes 100 bills, each with 7,900 of `<` as its metadata. That takes half a second. From one address it then keeps 128 requests for their list under way, some 35 a second.
On real processes with two cores, a customer's every request for a bill got 504, and three outgoing payments of four got 503 or 504. A balance was still read in under a second.
With one character of metadata all were answered, the bills within 40 ms. With 7,900 of `a` all were answered too, the bills within 0.5 s. The last release does the same.

**Promise broken.** P52: a stranger that floods a wallet slows nobody else.

**Cause,** as the code then was. `list` decodes a whole page in the store's turn, and turns are not shared by source, so each of another's turns waits behind up to 128 pages.
The store writes `<` in six bytes, so a page has 4.8 MB.

**The fix.** `readPage` only takes a snapshot in the store's turn, and reads the records from it afterwards. It reads one page at a time, or a flood would have every core and a page of memory for each request.
Sources take turns at that, so another's list waits for a page or two. Nothing in the store has changed.

`each` had the same fault, and now reads its pages in the same way, with a turn for each prefix. A customer could reach it by asking for 256 grants with long nonces, and listing its grants.

| Another customer's slowest bill, on two cores | Before | After |
|---|---|---|
| 128 lists of bills with 7,900 of `<` | 504 after 5 s | 0.20 and 0.30 s, in two runs |
| 128 lists of bills whose metadata has 790 members | 504 after 5 s | 0.15 s |
| 60 lists of grants | 2.68 s | 0.02 s |

These figures are of the first fix, which copied the page in the store's turn, and brought bugs [943](943-revoked-grant-lists-later-bills.md) and [944](944-lists-wait-for-the-store-in-single-file.md). With the snapshot, the first case took 0.10 and 0.20 s.

**Cost.** See bug 944. A flood of reads of one long record still slows others: that is [bug 942](942-long-records-slow-open-payments.md).

**The tests** count what is decoded in the store's turn, and check the order in which waiting readers are served. The first two fail without the fix, and the third fails if all readers share one name.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
