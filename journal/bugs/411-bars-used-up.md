# 411. Hostile wallets can use up a ledger's bars, so that others' stalled payments stay locked until their deadlines

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a review of the known gaps
- Tests: `TestWalletsShareTheLedgersBars`

**How it showed.** By reading. A payment that stalls is called off by a *bar* on its receiver's ledger, which holds 1,048,576 and keeps each for up to an hour. Without one the payment cannot be refunded early, or tried again.
[The record](../withdrawals.md) admitted that 64 hostile wallets could use them all up. One could do it too, with escrows of a cent that lack a consent: at the 1,000 withdrawals a second that it is allowed, that takes 18 minutes. Neither was run at full size.

**Cause.** The receiver's wallet limited each other wallet's bars, and not their sum. It did not count the bar of an escrow that had arrived at all, though that outlasts the escrow.

**The fix.** Every bar now takes a place in one room, until the ledger has lifted it. Wallets share that room, and each wallet's senders share its part. A newcomer has a reserve. The room is an eighth of what the ledger holds.

**What it costs.** One wallet can have at most 65,536 bars at another, and all together 163,840. With the default deadline that is some 400 withdrawals a second from one wallet. A withdrawal beyond that is ignored, and its sender asks again. No format changes.
The count is in memory, so it starts afresh with the wallet. The ledger has space for six full rooms, which is six restarts within an hour under attack.

**The tests.** With a room of 64, one wallet withdraws 128 payments, before their escrows arrive and after. With the room's check taken out it got 128 bars in both ways. It now gets at most 32, another wallet still gets one, and the places come free in time.
