# 1261. An atomic offer whose decline got 200 is paid, if an earlier process had signed for it

- State: fixed
- Class: B
- Takes: a crash between an accept's signature and its row, and then a decline
- Found by: the attack on rows
- Tests: `TestAnAtomicDeclineOfAnInheritedOfferIsConfirmedOnlyByItsEnd`

**How it showed.** On real processes, two notaries were paused and the receiver's ledger was down. An accept reached the others, and the wallet was killed before it had answered. Its successor listed the offer, and gave 200 to a decline. The payment was paid.

**Cause.** A signature leaves before its row is written, so the lack of a row does not show that nobody signed.

**The fix.** The decline of an atomic offer that an earlier process may have seen is answered only when the offer has ended. Any decline whose offer ends paid gets `key_reused`. [Bug 1267](1267-universal-decline-after-late-claim.md) was the same in universal mode.
