# 2789. A lost payout is not made again if its connector no longer knows the price

- State: open
- Class: A
- Takes: a restore, and a connector that has lost its disk, and has raised that price or removed its pair
- Found by: an independent trial
- Tests: `TestAConnectorPaysAgainAtAPriceThatWasLostWithItsDisk`

**How it shows.** It remains of [2411](2411-reconciling-misses-hops.md). The payout is listed as `blocked`, "the connector was not paid enough", and its receiver has nothing until the operator settles it.
The suspense account then pays the rise. If the pair is gone it pays the whole amount, and the connector keeps what it was paid. That showed in 3 runs of 3 on real processes. To list the pair again once the connector has reported does not help.

By reading, a price is also forgotten after 256 later lists, if it was replaced before an upgrade from 4ac16274, or if only a partner that has crashed knew of it.

**Promise broken.** 11.

**Cause.** Anyone can pay a connector with a letter that asks for a fortune. With the payout lost, only the connector's memory of its prices tells that from a payment that it agreed to.

**A way to fix it,** not built. The connector's yes could have a seal of its own on the two amounts, which the sender puts in the letter. That changes every payment's messages, and a payment that is made without asking would need the signed price list instead.
