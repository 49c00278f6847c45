# 618. After a kill, a quote counts against the grant that is refused it

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestAGrantThatIsRefusedAQuoteAfterAKillSpendsNothing`

**How it showed.** A wallet was killed while one grant's act for a quote was on its way. After the start the quote was sent under another grant. It was paid once, and counted against both.

**Cause.** The fix of [bug 604](604-refused-payment-spends-grant.md) noted the grant on the quote only when its request failed, which a kill skips. If the ledger has the act before the start, it is enough to read the account's grants first, as a quoted payment has since come to do. An act that landed later was still missed.

**The fix.** The quote notes the grant before the act is sent.

**What it costs.** One more synced write for each payment of a quote. An old disk lacks the note: see [bug 619](619-old-disk-charges-both-grants.md).

**The tests.** The test has the act land after the start, and fails without the fix. The first case, on real processes, charged one grant in 5 runs of 5.
