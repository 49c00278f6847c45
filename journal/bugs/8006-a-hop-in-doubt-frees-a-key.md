# 8006. After `--unknown-keys`, a payment whose last hop is in doubt can be paid again

- State: fixed
- Class: A
- Takes: a restore of both ledgers of a universal payment, of which only the receiver's has its hop, and a connector that stays away
- Found by: an independent trial of the fix for 6050
- Tests: `TestAKeyWhoseLastHopIsInDoubtPaysOnceAfterAWaiverOfUnknownKeys`

**How it shows.** The payment was told `paid`. While its last hop is listed as `in_doubt`, the sender's ledger frees its key, and a repeat pays as a new payment. Once both operators have settled their breaks, the receiver has 14,000 for an order of 7,000. It showed in 2 runs of 2.

**Cause.** [The receiver's wallet](6050-unknown-keys-lets-a-key-pay-again.md) brought back only hops that had executed, and waited only for those that it had as offers. A hop in doubt is neither. Nor is one that the suspense account has paid, since its escrow is refunded.

**The fix.** That wallet now does what the connector would. It sends the origin the stub of each last hop that is frozen, or whose refund is in doubt, with no proof. The origin holds the key with a break, and seeks the signature.

**Not chosen.** The wallet could wait until no hop is in doubt. That would keep all old keys waiting for another ledger's operator, and would still free this one after a settlement.

**Cost.** A receiver's wallet can now have a restored ledger list a first hop as in doubt, as any connector of that payment could. That charges nobody without the signature.

**Why it was missed.** The tests of 6050 restored the sender's ledger alone, and the simulator's seeds seldom have a waiver and a backup that holds only the last hop.
