# 2684. A receiver that was told `paid` is not paid after a restore, if its sender's wallet misses the signature too

- State: open
- Class: A
- Takes: a restore, after the receiver's ledger, its wallet and the connectors have lost the signature, while the sender's wallet was away or had yet to get it
- Found by: a review
- Tests: `TestAReceiverKeepsAPaymentThoughBothWalletsDieWithItsLedger`

**How it shows.** It is what remains of bug 2401. The origin keeps its spare only in memory, and does not acknowledge it. It also needs two looks to [notice a silent site](2669-spare-unused-when-a-site-goes-silent.md), and a hop may expire meanwhile.

**Why it is open.** Once every copy is gone, what is left is the same as if the receiver had never answered. So a copy would have to be safe at another firm before the receiver's balance shows the money.
The ledger's proof exists only after the execution, and a signature without it is bug 2403. So the execution would have to stay hidden until another firm had answered, and a silent one could keep a receiver from its money for good.
The origin could save its spares on its ledger. That would narrow the case for a write with each payment, and leave the time on the wire. It was not built. Nobody else has checked this argument.
