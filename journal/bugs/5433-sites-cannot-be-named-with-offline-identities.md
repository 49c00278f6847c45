# 5433. `relay ledger replicas --site` is refused with `--identities`

- State: open
- Class: E
- Family: tools
- Takes: plain use, with the ledger's identity kept offline
- Found by: an independent trial (G43)
- Tests: none

**How it showed.** The command said that `--identities` has no use in a listing. Without that flag it lacked the key.

**Cause.** The check of the flags did not count `--site` as a change.

**The fix that we would try.** It counts it.
