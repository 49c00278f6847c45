# 241. A new replica that is first started with the wrong `[ledger]` settings cannot start with the right ones

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the core
- Tests: `TestAnEmptyReplicaJoinsOnceItsSettingsAreCorrected`

**How it showed.** A successor was started without its peers' settings, and stopped, as it should. Once they were corrected it said that its data "was written under other [ledger] settings", until its empty folder was deleted.

**Cause.** A start saved the digest of the settings before any peer had agreed to them, and later starts were held to that.

**The fix.** The settings bind a disk only once its log has an entry.

**What it costs.** Nothing.

**The tests.** The test is the same case with simulated replicas. Without the fix it fails with that error. `TestReplicasMustShareAGenesis` still shows that a disk with entries is refused under other settings.
