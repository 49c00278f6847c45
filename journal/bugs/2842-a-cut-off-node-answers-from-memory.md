# 2842. A wallet's node that is cut off confirms an old name, and says that no webhook is owed

- State: fixed
- Class: B
- Takes: one cut
- Found by: an independent trial
- Tests: `TestAPairedWalletThatHearsNoLedgerSendsItsClientsAway`, `TestANodeWithAPartnerConfirmsNoNameFromMemory`

**How it showed.** Its partner had taken over 14 s before. It answered `match` for a name that had been replaced, and listed no webhook while nine were owed.

**Cause.** The fix of [2345](2345-cut-off-node-keeps-its-clients.md) left each route to confirm the node's term for itself.

**The fix.** A node with a partner confirms its term before it runs any route, those of Open Payments too. Whatever either node had confirmed before the call came is then in its memory. To confirm afterwards would call a change refused that had been made.
Only orders, answers to offers, waits for an outcome, streams and `info` are spared, by name, so a new route is covered unless somebody decides otherwise. Another wallet's check of a name is confirmed too.

**Cost.** For a paired wallet, one read of the ledger before each such call, which concurrent calls share. While its ledger is silent they get `unavailable` after 3 s. A wallet that hears its ledger and is only slow still answers, so overload keeps no freeze out.
