# 3431. A network that starts under load on a starved machine makes its connectors' claims late

- State: fixed
- Class: A
- Takes: a machine that is far short of CPU, and universal payments at a rate that it cannot carry
- Found by: an independent trial
- Tests: `TestPaymentsThatNeverArriveKeepOthersOut`, `TestAConnectorThatIsBehindWithItsNewsPaysNothingOut`, `TestAStarvedNetworkCostsNoConnectorAUniversalPayment`, `TestAStarvedMachineCostsNoConnectorMoneyAndStillPays`

**How it showed.** A network of 94 ledgers began at 15 million an hour, on a cold machine whose host was probably busy, and paid 0.9%. Its wallets had 40,000 orders open while almost none ended.
Claims took over 20 s, and connectors lost three universal payments. It was seen once.

**The loss itself has not been reproduced.** With three quarters of the cores taken away, f2ee2c13 lost nothing in six runs. So how much of those 20 s was the host's, and how much ours, is not known. What follows is our part, found by reading.

**Cause.** Each wallet had 44 orders a second, and the throttle called nothing under 64 an overload until 1,280 waited. A payment that did not arrive left the window after 2 s, and another took its place, so locking went on for as long as orders came.
And a connector paused only after a claim had been slow, or while a ledger left a request unanswered. It paid out on an incoming escrow however old the news of that was.

**Fix.** [Credits](../credits.md). A payment that does not arrive keeps its credit, and a starved wallet refuses once a second's demand waits, however light that is. A connector pays out nothing on news that has used half of its gap.
The first two tests fail without these. The last two pass either way, and guard the promise.

**What remains.** A stall from outside that outlasts the gap still loses what is at stake: [2406](2406-a-starved-connector-loses.md).
