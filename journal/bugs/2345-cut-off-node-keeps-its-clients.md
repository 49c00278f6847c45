# 2345. A wallet node that is cut off keeps its clients, and tells them `not_found`, `unauthenticated`, or nothing

- State: fixed
- Class: B
- Takes: one cut
- Found by: an independent trial
- Tests: `TestAWalletThatIsCutOffDeniesNoOffer`, `TestAPairedWalletThatHearsNoLedgerSendsItsClientsAway`

**How it showed.** This is finding F45, on the unchanged programs of 4ac16274. A wallet node that is cut off keeps its clients, and tells them `not_found`, `unauthenticated`, or nothing.

**Cause.** A node ends its spell only when a peer tells it so. Until then it answered from memory, and sent heartbeats.

**The fix.** Any wallet has its ledger confirm its term before it calls an offer unknown. One with a standby does so too before it calls a token unknown, gives a quote, or says that it is ready. Without that it answers `unavailable`.
It also ends its streams, and refuses new ones, once a confirmation has failed and it has heard nothing from a ledger meanwhile. Acceptances do not wait for any of this.

**Wrong guesses.** A timeout alone would end the streams of a wallet that is only slow. And the ledger's stream still counts as live behind a proxy that swallows bytes, so the first fix left the stream open in the script.

**Cost.** A read of the ledger for each such call, and one a second while a paired wallet has streams. Those streams break if the ledger is silent for 1.5 s, and must be resumed, as `Follow` does. A paired wallet gives no quotes while its ledger is down.
