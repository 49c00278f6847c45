# 240. `relay check` says "ok" for a replica that cannot start

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the core
- Tests: `TestCheckRefusesAReplicaThatCouldNotStart`

**How it showed.** It passed a genesis with an account named like a customer, `[ledger]` settings that had been edited after the first start, and a data folder of another format. A start refused each.

**Cause.** The command only loaded the configuration.

**The fix.** It also checks any node's data folder for its format, and a replica's genesis, both in itself and against the data. A running replica has its store locked, so each start copies the digest of its settings to the file `genesis`.

**What it costs.** One more small file. Data that only an earlier release has used lacks it, and is not compared until this release has started on it. The check does not open the store, so it does not find corruption.

**The tests.** The test makes the three checks with the real command, the last two beside a running replica. Without the fix it fails at the first.
