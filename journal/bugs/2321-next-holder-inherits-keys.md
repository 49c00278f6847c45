# 2321. A reopened account keeps its last holder's keys and statement, so a deposit is confirmed and not made

- State: fixed
- Class: A
- Takes: plain use
- Found by: an independent trial
- Tests: `TestTheNextHolderInheritsNothing`, `TestAnUpgradeFindsTheAccountsThatHadBeenReopened`, `TestBillsAndPaymentsEndWithTheirAccountsHolder`

**How it showed.** This is finding F21. A reopened account's first deposit had a key that its last holder's had had. It was answered as made, and moved nothing. The new holder could also read her statement.

**Cause.** Nothing told one holder of a name from the next.

**The fix.** A reopening writes a row with the ledger's cursor. A slot from before that answers `key_reused`, for cash and for payments. A customer's history, statement and events begin there. The last holder's bills, outgoing payments and choice of automatic acceptance end. See [the design](../account-holders.md).

**Cost.** One row for each reopened account. The provider reads an earlier holder's payments from history, and no longer by their keys.
