# 5433. `relay ledger replicas --site` is refused with `--identities`

- State: fixed
- Class: E
- Takes: plain use, with the ledger's identity kept offline
- Found by: an independent trial (G43)
- Tests: `TestSitesAreNamedWithOfflineIdentities`

**How it showed.** The command said that `--identities` has no use in a listing. Without that flag it lacked the key.

**Cause.** The check of the flags did not count `--site` as a change.

**The fix.** It counts it.

**Cost.** None.
