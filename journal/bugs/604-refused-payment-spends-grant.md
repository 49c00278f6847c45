# 604. An Open Payments request that is refused as `quote_used` still uses up its grant's limit

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestAGrantThatIsRefusedAQuoteSpendsNothing`

**How it showed.** One quote was sent under two grants at once. One got 201 and the other 409. It was paid once, and counted against both, in 5 runs of 6.

**Cause.** Each request found no payment, and inscribed an act of its own grant. Two acts for one quote count against both grants, since a wallet with an old disk cannot tell which paid.

**The fix.** Requests for one quote take turns, so the second finds the payment before it acts (`openpayments/takers.go`). If the first ends before the ledger has answered, the quote notes its grant. The next request under another grant first makes an act of the noted grant that changes nothing, which settles whether the earlier one landed.

**What it costs.** A stored quote has one more optional field, which earlier releases ignore. The turn is kept in memory, so a kill got round it: see [bug 618](618-kill-charges-both-grants.md).

**The tests.** Both of its cases fail without the fix. On real processes the refused grant had spent nothing, in 6 runs of 6.
