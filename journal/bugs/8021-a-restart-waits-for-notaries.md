# 8021. After all its replicas restart, a ledger takes no payment while its notaries and one connector are down

- State: open
- Class: E
- Family: faults
- Takes: a restart of every replica, with most notaries and a connector down
- Found by: an independent trial
- Tests: `TestALedgerRestartsWhileItsNotariesAndAConnectorAreDown`

**How it shows.** The ledger serves only connectors' claims and reads, though its disks are sound. Its leader says that too few registrars and callers answer. Bring the notaries or the connector back, or [vouch](../../docs/guides/ledger.md#vouch-for-a-disk).
The trial had two of four notaries down and none pinned. That case now serves, by [8020](8020-listed-notaries-keep-a-ledger-from-starting.md). It still waits with fewer than two, or with no quorum of those that are pinned.

**Cause.** It is the cost of [2412](2412-a-ledger-that-went-back-serves-on.md). Old disks look just like these, and all who could tell them apart are down. To serve would let a repeated order pay twice, which is worse.
