# 2312. A reload for one pair withdraws every fed pair, and a firm quote is dishonoured

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAReloadWithdrawsOnlyTheFedPricesThatItWouldRefuse`

**How it showed.** This is finding F12. A reload that changed one pair's rate withdrew every fed pair, and a firm quote on one of those failed.

**Cause.** Fed prices are checked against the settings, so any change of a rate dropped them all.

**The fix.** They are checked again, and only one that would now be refused is dropped, with a warning. Even that one is honoured for its firm time: see [bug 2417](2417-a-restart-breaks-a-firm-quote.md).

**Cost.** None.
