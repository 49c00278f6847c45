# Two modes, one escrow, and nodes with nothing to lose

**Problem.** Atomic and universal payments must share ledgers, connectors and wallets without two of everything, and a
connector or wallet that comes back with an empty disk must give the same answers as before.

**What differs** turned out to be small: what releases an escrow (a certificate, or a signature before an expiry), and
whether a connector has to claim or hand back. Proposal, forwarding, routing and recovery are shared. In atomic mode a
connector does nothing at all after preparing onward.

**Where state lives.** We considered a synced store in each wallet and connector. It adds a sync to each hop, and it does
not survive the loss of that disk, so recovery from the ledgers would be needed as well. We built only the recovery:

- A *slot* (payer, key, attempt) can be filled once. That is the idempotency key for senders and the guard against
  forwarding twice for connectors.
- An escrow carries sealed *letters*, so a payee needs no memory of the proposal. Each is bound to the payment and to the
  escrow's ID. Without the second binding, a connector could replay one letter in two escrows. With static X25519 keys a
  letter costs one AES-GCM call, where an onion would cost a scalar multiplication for each hop; the price is that
  connectors learn which wallet a payment comes from, which the proposal told them anyway.
- An escrow carries the payer's *note*, so a wallet rebuilds orders and receipts from its ledger.

**Void, which the starting design lacks.** Two races showed that "the ledger refused my Prepare" is not an answer:

1. A connector sends Prepare, crashes, restarts with too little time left, and hands back its incoming escrow. The first
   Prepare then commits, and the connector has paid out for nothing.
2. A wallet restarts, is sent the same order after its deadline, and says "refused". The first attempt had been paid.

Both go away if a slot can be closed empty. A connector voids before it hands back; a wallet voids before it says refused
or refunded. A failure costs one more commit, and is durable, with its reason. A success costs nothing.

**The stream tells states, not steps.** An escrow appears once in a ledger's order of changes, at its latest change. Every
handler must be idempotent for restarts anyway, and the ledger writes each escrow once instead of twice.

**Second attempts.** The rule was "only when the first can no longer charge the sender". That is not enough: in universal
mode a connector may hand back after paying onward, and a retry would pay the receiver twice, if at that connector's
expense. So a retry also needs the receiver's word that it withdrew the first.
