# 7428. A hub's return of a plain transfer is refused with the wrong words

- State: fixed
- Class: E
- Takes: a hub returns money that came by a plain transfer, such as an issue
- Found by: an independent trial
- Tests: `TestAReturnOfAPlainTransferIsRefusedWithThatCause`

**How it showed.** A second after the issue, the hub got `RJCT AG09`, which is right, with the words that the payment was beyond the horizon or its account closed.

**Cause.** The wallet has one refusal for all three cases, and the gateway's words for it left one out.

**The fix.** The words and the guide name all three.

**Cost.** None.
