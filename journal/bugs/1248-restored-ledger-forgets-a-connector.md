# 1248. A restored ledger opens without a connector that it had only heard of, and a key pays twice

- State: fixed
- Class: A
- Takes: a restore, with a `directory.json` that is older than some connector
- Found by: the attack on eras
- Tests: `TestARestoredLedgerWaitsForAConnectorThatItHadOnlyHeardOf`

**How it showed.** A network was built by the guides. The sender's replicas lost their data folders, and started with the directory file that they had before the connector joined.
The ledger opened at once, and said that every connector had finished. A repeated key paid its receiver again. The connector was out of pocket, and there was no break.

**Cause.** The leader awaited the connectors in its directory, and a firm that joins a running network is only in each node's data folder. Once it had finished, it asked nobody that it heard of later.

**The fix.** The ledger stays shut until the leader's directory has every firm that its wallet knows, or the operator waives the wallet. A connector that it hears of later is asked all the same.

**What remains.** If the wallet has lost its disk too, and has as old a file, the ledger can open before either has heard the news. A repeat in that moment pays again, and the connector's claim is a break.
