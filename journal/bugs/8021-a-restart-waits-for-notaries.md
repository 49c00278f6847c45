# 8021. After all its replicas restart, a ledger takes no payment while its notaries and one connector are down

- State: open
- Class: E
- Family: faults
- Takes: a restart of every replica, with a connector and over a third of the notaries down
- Found by: an independent trial
- Tests: `TestALedgerRestartsWhileItsNotariesAndAConnectorAreDown`

**How it shows.** The ledger serves only connectors' claims and reads, though its disks are sound. Its leader says that too few registrars and callers answer. Bring the notaries or the connector back, or [vouch](../../docs/guides/ledger.md#vouch-for-a-disk).
The trial had two of four notaries down. To go on without a quorum [lost transfers](8020-listed-notaries-keep-a-ledger-from-starting.md).

**Cause.** It is the cost of [2412](2412-a-ledger-that-went-back-serves-on.md). Old disks look just like these, and all who could tell them apart are down. To serve would let a repeated order pay twice, which is worse.
