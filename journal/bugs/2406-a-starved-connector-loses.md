# 2406. An honest connector loses universal payments if it or a ledger is stalled for longer than the published bounds allow

- State: open
- Class: A
- Takes: a stall that is longer than the connector's gap, of its incoming ledger or of all who could take the signature there
- Found by: a review
- Tests: `TestAConnectorThatIsStarvedBeyondItsGapLosesNothing`, `TestAConnectorThatIsCutOffClaimsWithTheReceiversSignature`, `TestAConnectorThatIsStarvedForLongerLosesNoMoreThanItsCap`, `TestAStarvedNetworkCostsNoConnectorAUniversalPayment`

**This page is about a stall from outside.** A delay that Relay's own load brings about is another bug, as [3641](3641-a-flooded-ledger-on-a-full-machine-is-late-with-a-claim.md) was. The evidence for that one's fix is only two full floods, in which no claim used half of its gap.
In a harsher one, where the ledger's leader had a twentieth of a core, a claim still took up to 4.7 s of a gap of over 7.

**How it showed.** This is item K6 of a review of 4ac16274, which read the journal and ran nothing. An honest connector loses universal payments when its machine or a ledger's is starved, up to half of an account by default.

**What was ours, and is fixed.** The brief excepts delays beyond the published bounds, so long as Relay does not bring them about. We read each timer that grows on a starved machine, and two things did.

- A starved ledger took up to 3.8 s over a failover for which it published 1.5 s: [bug 861](861-starved-failover.md).
- Its log's time could lag, and so let a receiver claim after its escrow's expiry, out of the connector's gap: [bug 2142](2142-a-hop-stamped-before-its-incoming-escrow.md).

The wait before going round a cut grows too, but [bug 5](005-strained-node-ignores-cut.md)'s test shows that claims are prompt all the same.

**Load alone has not brought a loss.** These are single runs of `universal` on eight cores, and all but the last are from before those fixes.

| Run | `connector_lost` |
|---|---|
| Twice a rate that passes, for 60 s: from the start, and after a calm | 0, 0 |
| The 120 replicas on one core, beside 10 busy loops, for 25 s | 0 |
| The 300 connectors on one core, beside 30 | 0 |
| All 470 nodes on one core | 0 |
| Twice a rate that passes, after the fixes | 0 |

**A wrong belief.** This page said that a stalled connector could not be helped. The argument forgot that the origin carries the signature too, and it now claims for the connector: [bug 2773](2773-an-origin-lets-a-paid-hop-expire.md).

**What remains.** A loss takes a stall of the incoming ledger, or of both who may claim there. Each has two sources of the signature: the connector has its outgoing ledger and the receiver's wallet, and the origin has that wallet and the last ledger.
That stall must last until the connector's incoming escrow is about to expire.

**An attempt that failed, and why.** In the simulator we paused the first of two connectors, killed the origin, and started it again 3 s before its own hop expired. That connector lost the payment, even when we let the origin claim after the later hop's expiry.
The origin was also waiting out its patience three times. [Bug 5130](5130-a-restarted-origin-claims-too-late.md) mends both, and an origin that is back half a second before the expiry now claims in time there.

**Two more ways were built.** The origin asks the last ledger for the signature ([5131](5131-a-signature-gets-no-spare.md)). And a receiver's wallet that hears nothing from the origin [sends it to the connectors](../keeping-a-signature.md).

**Relay's own load.** That once added to such a stall: [bug 3431](3431-a-starved-start-loses-universal-payments.md). Now a wallet sends nothing after payments that have not arrived, and a connector stops paying out once news or a claim has used half of its gap, whatever wallets do.
The last test starves a connector or a hub under wallets that keep to their credits, and under wallets that do not. That is evidence, and no proof for every load: [one flood on a full machine](3641-a-flooded-ledger-on-a-full-machine-is-late-with-a-claim.md) cost a payment before its leader's rounds were bounded.

**What the user sees, and what to do.** The connector logs `lost money` for each payment, with its cause, and counts it in its status. At most `universal_percent` of an account is at stake. The receiver is paid once, and the sender is refunded.
`TestAConnectorThatIsStarvedForLongerLosesNoMoreThanItsCap` checks the cap and the reports. A connector that cannot bear this sets a longer `downtime`, a lower `universal_percent`, or `atomic_only`.

**Why it is hard to fix.** The brief promises universal mode's safety only while delays stay within the published bounds. A further case may yet be mended, but no rule covers every stall. The tests that starve a connector cut it off for 15 s, where it has allowed itself a second, and drop the spare. Suppose that some rule kept it from losing, whoever was stalled and for however long.
Its outgoing ledger must pay a timely claim. Until the signature arrives, its incoming ledger sees just what it would see if the receiver had never signed and all who could carry the signature had died.
In that second case it must refund the sender at some time, or a dead connector strands money. So it refunds at that time in the first case too, and any longer stall loses the payment.
Only a party that both ledgers trust can tell the two apart, and that is atomic mode. [The connector's settings](../../docs/liquidity.md#what-universal-mode-can-lose) bound the harm.

## What is left to do

No rule covers an endless stall, by the argument above. Two more would narrow it, and neither was built.

- A ledger that has been out could let its customers' escrows live a few seconds longer. That is safe only for a first hop, since a later one would outlive the hop before it.
- An origin whose first hop was refunded, though the receiver was paid, could pay the connector afterwards. The sender may have spent the money by then, and an origin that cheats would not do it.

**The tests.** The marked test cuts a connector off for 15 s and hides the signature from it and from the origin. The connector loses 50,000 of its 200,000. The unmarked tests pass, and keep the harm from growing.

## A review

The argument holds for a stall beyond the published bounds. The only rule that would end it is an escrow that never expires, which lets a dead connector strand money, and the brief both forbids that and excepts the case. The two steps above would narrow it, and could not end it.
It does not cover a delay that Relay's own load brings about, such as [6090](6090-a-flood-can-make-a-claim-late.md).
