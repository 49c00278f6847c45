# 3430. The console does not say why a payment waits or an amount is wrong, and hides a standby and most of its map

- State: fixed
- Class: E
- Takes: plain use
- Found by: an independent trial
- Tests: `internal/console/browser/run`

**How it showed.** A waiting payment said only that nothing was locked. The demo had no button for a wallet's standby. A phone showed one ledger of three. "0", "-5" and "10 USD" all got "Write the amount like…".

**The fix.** A waiting payment names the nodes and quorums that the console sees to be missing. That is a likely cause, and is worded as one, since the wallet does not say. The button was looked for under the name that only a connector's claiming standby has.
On a phone a map of up to eight ledgers stands upright, and a larger one still scrolls. Each fault of an amount has its own message.
