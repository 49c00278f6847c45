# 43. A thief that lists a stolen key as its own keeps the victim from revoking it by the guide, and from starting

- State: open
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAThiefCannotKeepItsVictimFromRevoking`

**Seen at ccfae1d** (real processes): "N1 cannot revoke its key: … the directory lists 0000… for N1"; "N1 could not start again"; 1 of 1 run, 24 s. The control passes.

**How it shows.** The member H has copied N1's key, and lists it in its own entry. `relay keys change --stolen` then fails for N1, and N1 cannot restart. The stolen key stays good for signing. The error points to `relay keygen --replace`, which by the code does revoke, but makes a key file without the old keys.

**Promise broken.** threat-model.md, on a thief: "Its firm revokes it", by guides/keys.md, "After a theft".

**Cause.** `settleKeys` (`config/entries.go`) gives a key with two good proofs to the first name in order, and zeroes the other's. N1 remembers H's entry. `Node.check` compares its key file with that zero, and `signing.change` (`cli/keys.go`) begins with `config.Load`.

**A way to fix it.** Check a node's key against its own entry, and not against the settled list. Tried in a rough trial: the test and the packages' pass. Two good proofs show a theft, so also log an error that says to revoke.
