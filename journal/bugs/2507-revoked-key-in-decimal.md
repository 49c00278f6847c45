# 2507. `relay archive verify` names a key in a form that `--trust` does not take

- State: fixed
- Class: E
- Takes: a volume whose key has since been revoked
- Found by: an independent trial
- Tests: `TestARevokedSealerIsNamedAsItMustBeTrusted`

**How it showed.** `relay archive verify` told the operator to trust a revoked key, and printed that as decimal bytes, which `--trust` does not take.

**Cause and fix.** It printed the bare array, and now prints a public key.
