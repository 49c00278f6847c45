# 2344. A true repeat of `relay pay --quote --deadline` gets `key_reused`, though it was paid

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestARepeatOfAQuoteWithADeadlineGetsItsFirstAnswer`

**How it showed.** This is finding F44, on the unchanged programs of 4ac16274. A true repeat of `relay pay --quote --deadline` gets `key_reused`, though it was paid.

**Cause.** `--deadline` is counted from each run, and an order with a quote went straight to the wallet, which compares deadlines.

**The fix.** That of [bug 2343](2343-pay-send-takes-another-order.md). The special case for quotes is gone.

**Cost.** `relay pay --quote` makes one more call.
