# 2352. An order from a closed account uses up its key, and blames a connector

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAClosedAccountIsNoAccount`

**How it showed.** This is finding F52. An order from a closed account was saved as refused, which used its key up, and its answer blamed a connector.

**Cause.** The ledger says `unknown_account` for either end of an escrow. The wallet then read the sender's balance, and took any answer for an open account. The ledger voids a closed account's slots like any other's.

**The fix.** The wallet reads the account's standing, and blames nobody for a closed one. Before it voids a new order's slot it checks that the account is open. If not, the caller gets `unknown_account`, and the key stays free. A repeat from before the closing still gets its answer.

**Cost.** One more read before a refusal, for a sender that the wallet has not lately seen open.
