# One model of overload

**The problem.** Past its capacity the network paid less than at it, and a failover had wallets refuse orders that they could have paid.

**The decision.** One throttle, in `flow`, stands where payments enter the network. [The manual](../docs/wallet.md#overload) says what it does.
