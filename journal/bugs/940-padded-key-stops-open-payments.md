# 940. One customer's key, padded with line feeds, stops Open Payments for everybody at its wallet

- State: fixed
- Class: E
- Takes: a hostile customer
- Found by: a tester of the clients
- Tests: `TestAKeyIsKeptShortAndItsIDIsText`

**How it showed.** A customer publishes two keys whose `x` ends in 500,000 line feeds, and keeps 128 reads of its `jwks.json` under way, which need no token.
On real processes with two cores, another customer's every request for a bill then got 504, while a balance was still read in under a second. With the same reads and no padding, 95 bills of 95 were made, each in about 10 ms.
Sixteen such keys and 32 readers do the same. So does the last release.

**Promise broken.** P52: a customer that floods a wallet slows nobody else.

**Cause,** as the code then was. `publicKey` takes any `x` that decodes to 32 bytes, and base64 skips line feeds even in its strict mode. `SetKey` keeps the text as it came, up to a megabyte.
Each read of an account's keys decodes them all in the store's turn, for which every other request waits.

Such a key also makes a bill's terms too long for a slot, as in [bug 917](917-long-terms-stall-the-mending.md). The request then gets 400, but the bill is listed.

**The fix.** The wallet drops line breaks from `x` when a key is published, read from the store or recalled from the ledger. Each start also rewrites the stored keys that have any, in the background.
A bill that such a key made is compared without them, so the key still backs it. With the same attack, 95 bills of 95 were made and paid, each made in about 10 ms.
We also published two such keys with the last release, and upgraded. They were served with 43 characters, a signature still passed, and their bill was paid.

**Cost.** A key is served without the line breaks that it came with. After a downgrade, such a key no longer backs the bills that it made before the upgrade, so their offers are left to the holder.
Those bills keep their long copy of the key, and are slow to read, as in [bug 942](942-long-records-slow-open-payments.md).

**The tests** publish a padded key, and start from a disk and a ledger that already have one. Both fail without the fix.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
