# 7412. After a gateway loses its database, its hub is not told that some offers have failed

- State: fixed
- Class: E
- Takes: a gateway's database is restored or lost while incoming payments are under way
- Found by: an independent trial
- Tests: `TestAnOfferThatTheRowsHaveLostIsEndedAtTheHub`

**How it showed.** In two runs under load that lost a gateway's database, 53 payments were offered to a hub and never had a pacs.002. None had been paid, and the books agreed. A hub that asked would have got `RJCT AG09`.

**Cause.** A release of an incoming ID that had no row was taken for that of a payment which the hub had never been offered. An outgoing one was told already.

**The fix.** While a gateway catches up, it tells the hub of each such release.

We did not do so at all times. Anybody can send payments that are refused before they are offered, and each would cost the hub a message. So an offer that was lost, and that fails only after the gateway has caught up, still needs a pacs.028, as the guide says.

**Cost.** A hub may get `RJCT` for a payment that failed while its gateway was down, and that it never saw. A rebuild sends one for each failed incoming payment in the pool's history.

**Seen in the same run.** Four payments that had been `ACSC` were later called unknown. They were made in the time that a restore of the ledger lost, and the database was then lost too. The hub's books, the statement and the pool still agreed, so they had not moved the pool. We infer that they were between two of the bank's own customers. No copy of them was left but the hub's, so no gateway could answer otherwise. The guide now says so.
