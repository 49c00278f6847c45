# 2408. A connector that hides a lost payment lets a repeat of it reach its receiver again

- State: open
- Class: A
- Takes: a restore of the sender's ledger, and a connector that gives up what it is owed
- Found by: a review
- Tests: `TestAPaymentThatAConnectorHidesReachesItsReceiverOnce`, `TestAPaymentWhoseOriginIsDownThroughTheOutageIsBorneByItsSender`, `TestNoConnectorClaimsWithTheSignatureOfAReceiverThatDeclines`, `TestAPaymentWhoseOriginIsDownThroughTheOutageIsListedAndPaidOnce`, `TestAPaymentThatOnlyAQuietConnectorKnowsIsInTheLostWindowAndChargedAtMostOnce`, `TestAPaymentThatAConnectorHidesIsChargedOnceWhenItIsRepeated`

**What the user sees, and what to do.** There were two cases, and the first is fixed unless the receiver's wallet is cut off too.

- A ledger in the middle of a universal route is lost, and the sender's wallet cannot claim its hop before that expires. The receiver keeps the payment, and the sender is refunded. The connector that paid lists an `unpaid` or `stranded` break, and the operator [settles it](../../docs/guides/reconciling.md#settle-the-breaks).
- The sender's ledger loses a payment, and no connector on its route shows it. The sender has its money again, and the receiver keeps the payment, at that connector's cost. Nothing can be listed on that ledger, so `relay ledger restore` and `relay ledger breaks` name the lost window, and the latter names any connector that has not reported.
  The key is held back until it does, or the operator waives unknown keys. If the connector reports and hides the payment, a repeat is a new order. The sender is still charged only once, and the receiver's first payment stays that connector's gift.

**Why it is hard to fix.** The brief promises a universal connector its money "only while message and ledger-commit delays stay within the bounds". A ledger that commits nothing until a hop has expired is beyond any bound.

1. Let nothing from the receiver's side reach the first ledger before the first hop's expiry, since the ledger between and the sender's wallet are both down.
2. The first ledger sees the same whether the receiver signed or not.
3. If it did not, the hop must be refunded at its expiry, or a silent firm could strand the sender's money. So it is refunded in both cases.
4. The receiver was paid on a ledger that lost nothing. So somebody other than the sender bears the payment, and the most that can be done is to say who.

More paths for the signature, such as those below, would make step 1 take more faults. They cannot rule it out, since the first ledger may itself be cut off.
In the second case the brief lets a party that cheats or stalls split the hops "at its own expense", and nobody else loses. Every copy that the sender's side had is destroyed, and nobody can make a connector collect what it is owed.

## History

**How it showed.** This is item K8 of a review of 4ac16274, which read the journal and ran nothing. After a restore the suspense account or a connector bears a universal payment whose surviving hop expired during the outage, and a payment is gone if its sender's ledger lost it and the connectors keep quiet.

**Cause.** Universal hops expire while another ledger is down. Sources: 1001, 1251, 1581 ("fixed").

**The argument that it cannot be removed was checked, and fails for its own example.** It says that the first ledger must refund at the expiry. But there both wallets and both end ledgers were up, so the first hop could have been claimed long before.

**That case is fixed.** An origin now has a spare of the signature (bug 2401). If its payment is late and a ledger on the route does not answer, it claims the hops at once, and the restore brings the rest back.
`TestAUniversalPaymentIsPaidOnEveryHopHoweverLongItsMiddleLedgersAreDown` shows it. It costs a round of probes for a late payment. Two older tests now lose `Signed`, so that they still reach the refund or the surplus that they are about.
It also changes a long outage with no restore. The connector that cannot claim loses as before, but the sender is charged and told `paid`, and the connector before keeps the money. The sender used to keep it, and be told `refunded`.

**It was checked again, and still claimed too much.** An origin that had only restarted, or lost a link, could be sent the signature again. That is fixed as [bug 2800](2800-a-restarted-origin-has-no-spare.md).

**What remains.**

- The origin is down, or cut off from the receiver's wallet, until its hop expires, while a ledger between them is down for as long. It is listed as a break, and the brief excepts it, since that ledger is far beyond its bounds.
  No rule ends every such case. Let nothing from the receiver's side reach the first ledger before the expiry. That ledger then sees the same whether or not the receiver signed, and must refund if it did not (promise 6). So it refunds in both.
  The test's own case could be mended, since there the receiver's wallet can still reach the first ledger. It would need the IDs of the earlier hops, with which it could read their connectors and amounts.
  It would also need a warrant, signed by the origin for each payment, that names the true last hop. Without one it could execute a decoy with the same terms, and bring back [bug 2683](2683-a-receiver-claims-an-earlier-hop.md).
  A second reader did not build it. The first hop's ID shows its amount, from which a receiver's wallet could work out the `max_cost` of an order that is quoted or has a fixed send. [The threat model](../../docs/threat-model.md) says that it does not learn that.
  There is a way that needs neither the IDs nor a warrant. The origin's letter to the first connector could have a digest of the last hop's ledger and ID. A receiver's wallet that has lost an origin would send its `Signed` to every connector on that ledger, and the one whose digest matches would claim.
  That lengthens every universal payment's letter, shows signatures to connectors that had no part in them, and needs the model of reconciling extended. It was not built either.
- If the sender's ledger loses the payment and every connector keeps quiet, neither that ledger nor its wallet can find it. That is not strictly impossible to mend: the receiver's wallet could replay it, if it were given the stub and read its history at every other ledger's restore. That was not built. The sender keeps its money, at the quiet connector's own cost.

## The first case is fixed

A receiver's wallet that hears nothing from the origin now [sends its signature to the route's connectors](../keeping-a-signature.md), with no longer letter. Each claims its incoming hop, and the restore brings back the hops between.
If nothing from the receiver's side reaches the first ledger, the argument above holds. That is an endless stall, as in [2406](2406-a-starved-connector-loses.md).

## What is left to do

**What to try.** Have every restored ledger ask the other ledgers' wallets for the stubs of what their customers have received, before it opens. We tried asking without waiting. That mended the marked test, but not a repeat that comes sooner than the stubs, and in another test a wallet's check of deliveries no longer ended. To wait would let any wallet, or any payment that is still held, keep the ledger shut.
Nobody honest is out of pocket without it: the sender is charged once, and the receiver gains what the connector has given up.

**The tests.** In the marked test, an order of 100 pays its receiver 200. The others pass.
