# 916. After an old disk, many requests under one grant each read its acts ahead, and others get 429

- State: fixed
- Class: E
- Takes: an old disk, and a busy client
- Found by: a tester of the fixes
- Tests: `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack`

**How it shows.** The ledger is 50 ms away each way. A grant of account 0 has 400 payments that the wallet's disk lacks, and 120 requests use it at once. For the six seconds that it takes to read them, the holder's balance got 429 twice in 35 calls,
and a shop at another account 11 times in 42. With one request for each grant there was none. The last release refused neither, but had not read such grants after 20 s: the fix of [bug 895](895-lost-acts-read-one-at-a-time.md) brought this.

**Promise broken.** One who floods a wallet is slowed, and nobody else is (P52).

**Cause.** Each request ran its own `readAhead`, of up to 64 reads of the same acts, and so they filled the account's share of the wallet's reads. If that account is the anchor, tokens without consent draw on the same share.

**The fix.** Only one request at a time reads ahead at an account. The others do not wait for it: they go on one act at a time, and find at each step what it has applied.
The turn is the account's, as the room is, or else a few dozen grants could fill that in the same way.

**What it costs.** Several grants of one account are no longer read ahead side by side. Five with 400 lost payments each, all in use at 50 ms, took 17.5 s in place of 8.7 s.

**The test** fails without the fix. On real processes, 120 requests under one grant, and 200 under five accounts' grants, were all served with no 429 for anybody. The grants were read in 3.2 to 3.5 s.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
