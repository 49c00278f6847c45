# 202. A paid order that is sent again is told `key_reused` while a different order with its key is in the wallet

- State: fixed
- Class: B
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestAPaidOrderIsNeverToldThatItsKeyIsAnothers`

**How it showed.** An order was paid. A different one with the same key was sent by mistake, and paused because a connector was down. The true order, repeated meanwhile, was told that its key
"was already used for a different order". A sender that believes this takes a new key, and pays twice.

**Promise broken.** promises.md 7: `key_reused` is for another order than the key's own.

**Cause.** `Sender.Pay` compared the repeat with the order in memory, before the ledger had said whose the key was.

**The fix.** If the order in memory is not yet saved, the wallet reads the key's slot (`Sender.arbitrate`), and answers from that if it holds this very order.

**What it costs.** One read of the ledger for such a conflict.

**The tests.** The test puts both orders in one batch. It failed without the fix, and passes with it.
