# 518. With an old disk, turning the default of `auto_accept` back on accepts an older offer that has no record

- State: open
- Class: B
- Takes: an operator's act
- Found by: a review of the known gaps
- Tests: `TestAnOldDiskDoesNotHaveTheDefaultCoverAnOfferThatHasNoRecord`

**How it shows.** A provider turns the default off. An offer comes to an account that the wallet only watches, so it gets no record, and is left unanswered. The wallet starts with the default on, and a disk from before it was turned off. It signs for the offer.

**Promise broken.** Nobody is paid without accepting, or having chosen automatic acceptance for future offers.

**Cause.** The fix of [bug 483](483-default-and-offers-with-no-record.md) believes `default.json`, and a wallet cannot tell that its disk is old.

**A way to fix it.** No fix has been tried. The wallet could do without the file, and never let the default cover an offer from before its start that has no record. Payments that came while an automatic wallet was down would then wait for an answer.
