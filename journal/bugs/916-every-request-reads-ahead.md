# 916. After an old disk, many requests under one grant each read its acts ahead, and others get 429

- State: open
- Class: E
- Takes: an old disk, and a busy client
- Found by: a tester of the fixes
- Tests: `TestManyRequestsUnderALostGrantLeaveRoomForOtherReads`

**How it shows.** The ledger is 50 ms away each way. A grant of account 0 has 400 payments that the wallet's disk lacks, and 120 requests use it at once. For the six seconds that it takes to read them, the holder's balance got 429 twice in 35 calls,
and a shop at another account 11 times in 42. With one request for each grant there was none. The last release refused neither, but had not read such grants after 20 s: the fix of [bug 895](895-lost-acts-read-one-at-a-time.md) brought this.

**Promise broken.** One who floods a wallet is slowed, and nobody else is (P52).

**Cause.** Each request runs its own `readAhead`, of up to 64 reads of the same acts, and so they fill the account's share of the wallet's reads. If that account is the anchor, tokens without consent draw on the same share.

**A way to fix it.** Not tried. Only one request at a time could read a grant's acts ahead, while the others wait for it.
