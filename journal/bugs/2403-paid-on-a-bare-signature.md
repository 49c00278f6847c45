# 2403. A sender is charged and told `paid` while a universal payment's last hop is refunded

- State: fixed
- Class: A
- Takes: hostile member (the receiver's wallet declines, yet sends `Signed`)
- Found by: a review
- Tests: `TestASignedChargesNoSenderWhoseLastHopIsRefunded`

**How it showed.** This is item K3 of a review of 4ac16274, which read the journal and ran nothing. A sender is charged and told `paid` while the last hop is refunded and a connector keeps the money. It used to need the connector's help; 1004's fix removed that need.

**Cause.** f5d8c0e3: an origin claims on a bare signature. Sources: journal/in-flight-at-a-restore.md.

**Reproduced** in the simulator: a wallet that declined, and sent `Signed`, had three hops of four executed and the sender told `paid`.

**The fix.** A ledger's leader signs the universal last hops that have executed, once for each batch of changes that it sends its wallet (`Payouts`). `Signed` carries that proof, and the origin claims nothing without it.
Connectors still claim on the receipt alone, and bug 1004's test passes unchanged. The model of reconciling holds, and fails with `SIGNED_UNPROVEN`.

**Not chosen.** The origin could probe the last hop, and claim if that ledger is silent. That costs nothing, but a wallet could then cheat whenever its ledger was out of the origin's reach.

**A wrong belief.** The journal said that this used to need a connector's help. It never did: see [bug 2683](2683-a-receiver-claims-an-earlier-hop.md), which is open.

**Cost,** with the fix of bug 2401, for each universal payment in `lab/cost`, against the old budgets: the ledgers' digests go from 27.0 to 32.1, the wallets' from 19 to 22, and the wallets send 1,600 bytes for 1,364 and allocate 19,089 for 15,680. Time was not measured.
[Bug 2802](2802-a-signature-between-two-releases.md) has what happens between two releases.
