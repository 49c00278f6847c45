# 47. The same `relay pay --key` command, run twice at once, is told that its key belongs to a different order

- State: fixed
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestTheSameCommandIsNotCalledAnotherOrder`

**Seen at ccfae1d** (real processes): exit status 1, "key_reused: this key was already used for a different order", while the payment is made once; 1 of 1 run, 0.1 s.

**How it showed.** A command's order is slow to arrive, and the same command is run again meanwhile. One of the two fails with `key_reused`. Nothing is paid twice, but a user who believes the message will choose a new key and pay again.

**Promise broken.** guides/application.md: "After a timeout or an error, send the same order again."

**Cause.** `order` (`cli/pay.go`) sets the deadline from the present time, and `start` takes `max_cost` from a fresh quote. So no two runs send the same order. `start` hides that by first asking after the key, which finds nothing while the first order is on its way.

**The fix.** When the wallet answers `key_reused`, the command reads the key's payment, and compares the receiver, amount and memo, as it does before it orders.
If they are the same, it follows that payment.

**What it costs.** Nothing.

**The tests.** The test failed as above, and passes.
