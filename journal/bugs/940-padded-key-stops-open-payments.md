# 940. One customer's key, padded with line feeds, stops Open Payments for everybody at its wallet

- State: open
- Class: E
- Takes: a hostile customer
- Found by: a tester of the clients
- Tests: `TestLineFeedsCannotMakeAPublishedKeyLong`

**How it shows.** A customer publishes two keys whose `x` ends in 500,000 line feeds, and keeps 128 reads of its `jwks.json` under way, which need no token.
On real processes with two cores, another customer's every request for a bill then got 504, while a balance was still read in under a second. With the same reads and no padding, 95 bills of 95 were made, each in about 10 ms.
Sixteen such keys and 32 readers do the same. So does the last release.

**Promise broken.** P52: a customer that floods a wallet slows nobody else.

**Cause.** `publicKey` takes any `x` that decodes to 32 bytes, and base64 skips line feeds even in its strict mode. `SetKey` keeps the text as it came, up to a megabyte.
Each read of an account's keys decodes them all in the store's turn, for which every other request waits.

Such a key also makes a bill's terms too long for a slot, as in [bug 917](917-long-terms-stall-the-mending.md). The request then gets 400, but the bill is listed.

**A way to fix it,** not tried. `SetKey` could refuse an `x` that has not 43 characters. Keys that are already published would need trimming too.
