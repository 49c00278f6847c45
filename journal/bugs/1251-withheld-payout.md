# 1251. A last connector that withholds a lost payout keeps it, and no break shows that

- State: open
- Class: A
- Takes: a restore, and a hostile connector
- Found by: the attack on eras
- Tests: `TestAPayoutThatItsConnectorWithholdsIsABreak`

**How it shows.** The receiver's ledger is restored. The last connector reports that it has finished, and does not pay again. The sender is charged, the receiver has nothing, and the ledger lists no break.

**Cause.** Only connectors are asked. Each hop but the last has a connector as its payee, which lists what it lacks. The last has a customer, whose ledger has forgotten it. The design accepts this.

**Ways round it.** The sender's receipt proves the debt. The receiver's provider can compare its own webhooks or statements with the ledger.

**A way to fix it,** not built. Ask the other ledgers' wallets too. Each would read its paid orders since the window began, and list a break for any whose last hop is missing here.
