# 2683. A receiver's wallet that declines a universal payment can still have its sender charged

- State: open
- Class: A
- Takes: a hostile receiver's wallet
- Found by: a review
- Tests: `TestAReceiverThatDeclinesCannotClaimAnEarlierHop`

**How it shows.** The wallet hands the last hop back, and sends its signature as a `Claim` to the ledger before. Every other hop then executes. The sender is told `paid`, and the last connector keeps the money. It was shown in the simulator.

**Cause.** A universal escrow executes on anyone's `Claim`, and the last hop's slot names the escrow before it.

**Why it is open.** A leader could take claims only from an escrow's payer, payee and origin. That would withdraw a documented promise, on which anybody who claims for a connector relies, so it was not built.
It would not end the harm either: the last connector may claim on the receipt alone, so no rule stops a receiver that gives it the signature. The sender holds a genuine receipt, and the loss is that of the cheating wallet's own customer.
