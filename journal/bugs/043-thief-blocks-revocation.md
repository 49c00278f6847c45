# 43. A thief that lists a stolen key as its own keeps the victim from revoking it by the guide, and from starting

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAThiefCannotKeepItsVictimFromRevoking`, `TestANodeKeepsItsKeyAndNamesTheThiefThatListsIt`

**Seen at ccfae1d** (real processes): "N1 cannot revoke its key: … the directory lists 0000… for N1"; "N1 could not start again"; 1 of 1 run, 24 s. The control passes.

**How it showed.** The member H has copied N1's key, and lists it in its own entry. `relay keys change --stolen` then fails for N1, and N1 cannot restart. The stolen key stays good for signing. The error points to `relay keygen --replace`, which by the code does revoke, but makes a key file without the old keys.

**Promise broken.** threat-model.md, on a thief: "Its firm revokes it", by guides/keys.md, "After a theft".

**Cause.** `settleKeys` gave a key with two good proofs to the first name in order, and zeroed the other's, even in the victim's own directory. `config.Load` then found that the key file did not match, and `relay keys change` begins with that.

**The fix.** In its own directory, a node with a good proof keeps its key. Two good proofs show a theft, so it also logs an error that names the thief and says to revoke, and `relay check` warns of it.

**What it costs.** Nothing. Other nodes still take the key for the first name's until it is revoked.

**The tests.** Without the fix N1 could neither revoke nor start. With it the guide's commands work, and the ledger learns of the revocation. The unit test covers a thief on either side of the victim in the order of names.
