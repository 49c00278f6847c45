# 2351. A declined payment is told as "stuck on its way"

- State: fixed
- Class: B
- Takes: a restart
- Found by: an independent trial
- Tests: `TestADeclinedPaymentEndsAsDeclinedThoughTheWordOfThatIsLost`

**How it showed.** This is finding F51, on the unchanged programs of 4ac16274. A declined payment is told as "stuck on its way".

**Cause.** A sender learned of a decline only from one `Progress`, which a restart or a cut can lose.

**The fix.** Before it ends an early refund that nothing explains, the sender asks the last ledger. A payment that arrived there and was never barred was declined. That needs nothing of the receiver's wallet, which may be down.
A refund by a committee that is being wound up is left out. [Bug 2686](2686-a-decline-with-its-ledger-down.md) remains.

**Not chosen.** The receiver's wallet could keep a mark of each decline on its ledger. That is a write for each, and still fails while that wallet is down.

**Cost.** Two probes for such a refund, and up to a second if the ledger is silent.
