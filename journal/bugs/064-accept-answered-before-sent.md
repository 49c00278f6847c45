# 64. A busy wallet answers an accept "signed and sent" in good time, sends it late, and the payment is refunded

- State: fixed
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestAnAcceptanceThatIsAnsweredInGoodTimeIsPaid`, `TestAStarvedWalletPutsAcceptancesAheadOfOrders`, `TestAnAcceptanceIsNotAnsweredBeforeItsRoundHasEnded`, `TestWaitingOrdersDoNotHoldUpAnAcceptance`, `TestAnOfferHasOneAnswerWhoeverGivesIt`, `TestTheCoreSendsWhatTheFrontEndCouldNotAndRepeatsIt`, `TestAnAnswerIsNotCalledSentWhileItWaitsForItsBatch`, `TestAStarvedWalletJudgesAnOfferWhenItsRoundEnds`

**How it showed.** A receiver accepted over 2 s before the deadline, and was answered "signed and sent". The wallet's round went on for seconds, the signature left too late, and the payment was refunded. This is the bench's `timely_unpaid`.

**Cause.** The call was answered inside the core's step, when the answer was only queued. It was signed and sent at the end of the round, and on a starved machine no clock bounds a round.
Two more causes showed under load. A caller that sends one batch at a time could not send its acceptances while its orders waited for the core. And an offer was judged to have time enough when its escrow came, but shown only at the end of the round.

**The fix.**

- A starved wallet's API signs and sends an atomic acceptance itself (now `receive/rescue.go`, and [only after 250 ms](../receiving.md)). Whoever would answer an offer must first take it from under one lock, so it has one answer. The core does the repeats, and sends at once whatever found no link.
- Otherwise a call for one offer returns only when the answer has gone to the links. A batch still says only that its items were taken in.
- With 2 s of lag or more, a batch's orders are refused as `busy` if the core has not come to them in 0.5 s. A batch of orders alone is refused undecoded if its token has another open, since decoding took most of what CPU there was. The first of those rules [has since gone](209-starved-wallet-sheds-quiet-customers.md).
- A starved wallet judges an offer at the end of the round.
- A round of 0.5 s counts as starvation. Traces showed rounds of over a second while the wallet's measure of its wait for a CPU was near zero.

**What it costs.** A call for one offer waits for its batch to leave, which is up to 30 ms at a busy wallet. A starved wallet signs once for each call, and refuses more orders. No format changed.
Universal acceptances, automatic ones and those of Open Payments still waited for the core. That was [bug 270](270-a-universal-acceptance-waits-for-a-long-round.md).

**The tests.** Without the fix, the first says 'told "signed and sent" 2.398s before the deadline, and the payment was refunded'. With it, that passed five runs of five. Both of the original tests moved to `lab/attacks`, and the first is now marked slow.
The second failed in two runs of four until batches were refused undecoded, and showed as few as 4 of its 40 offers. Since then it has passed six of six, with 39 or 40 shown and all paid.

We ran `meridian` at 6 million payments an hour for 20 s, on four cores. The machine's other cores were busy, and the speed of ours varied, so only runs that were side by side can be compared.

| Code | Seed | Paid, % | Timely signatures left unpaid |
|---|---|---|---|
| d626438, before the fixes of this bug and 65 | 23 | 22, 22, 22, 16* | 0, 1, 6, 16* |
| With only the first two parts of the fix | 23 | 15, 10 | 0, 21 |
| With orders refused after 0.5 s, and offers judged at the round's end | 23 | 16, 15, 14* | 0, 0, 0* |
| The same | 21 | 10, 9 | 0, 5 |
| With a long round counted as starvation too | 23 | 15, 16 | 0, 0 |
| The same | 21 | 16, 9 | 0, 0 |
| The same | 57 | 17, 18 | 0, 0 |

The two marked * ran side by side. The bench sends one batch at a time, so refusing a second one undecoded, which came last, does not bear on it.
