# 941. A stranger that lists its own long bills stops Open Payments for everybody at a wallet

- State: open
- Class: E
- Takes: a stranger
- Found by: a tester of the clients
- Tests: `TestAStrangersListDecodesLittleWhileOthersWait`

**How it shows.** A stranger with a bare key and no account makes 100 bills, each with 7,900 of `<` as its metadata. That takes half a second. From one address it then keeps 128 requests for their list under way, some 35 a second.
On real processes with two cores, a customer's every request for a bill got 504, and three outgoing payments of four got 503 or 504. A balance was still read in under a second.
With one character of metadata all were answered, the bills within 40 ms. With 7,900 of `a` all were answered too, the bills within 0.5 s. The last release does the same.

**Promise broken.** P52: a stranger that floods a wallet slows nobody else.

**Cause.** `list` decodes a whole page in the store's turn, and turns are not shared by source, so each of another's turns waits behind up to 128 pages.
The store writes `<` in six bytes, so a page has 4.8 MB.

**A way to fix it,** not tried. `list` could copy the records in its turn and decode them afterwards, or the size of metadata could be limited as it is stored. Only sharing the turns by source would cover [bug 940](940-padded-key-stops-open-payments.md) too.

**The test** shows the cause alone: a quarter of a page has more decoded in one turn than a whole page's requests could hold.
