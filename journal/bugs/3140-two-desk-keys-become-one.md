# 3140. A desk transfer says "Moved" and moves nothing if its key differs from an earlier one only in bytes that are not UTF-8

- State: fixed
- Class: B
- Takes: two like transfers whose keys are in another encoding, such as Latin-1
- Found by: an independent trial
- Tests: `TestTwoKeysOfDeskTransfersNeverBecomeOne`

**How it shows.** `relay desk transfer` of 100 with a key that ends in `caf\xe9`, and then with one that ends in `caf\xe8`, says "Moved 100" and exits with 0 both times. The payee gains 100.
That was so in 2 runs of 2 on real processes. With the same keys in UTF-8 it gains 200. `relay pay`, `deposit` and `withdraw` refuse such keys.

**Promise broken.** The client refuses text that JSON would change in silence, so that two keys never become one. `Desk.Transfer` returns nil once the money has moved.

**Cause.** `Desk.Transfer` lacks the check that orders and deposits have, so JSON turns each such byte into U+FFFD. By its code, the desk's own `decode` does the same to a raw body.

**The fix.** The client refuses such a key, as it does an order's. The desk refuses such a body, with the check that the wallet's API uses. It has had no independent trial.

**Cost.** A transfer that was made under such a key cannot be repeated: look for it in the desk's trades.
