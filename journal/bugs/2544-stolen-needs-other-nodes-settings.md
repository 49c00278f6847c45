# 2544. `keys change --stolen` leaves a dispute unsettled, with no warning, unless it is given the node that remembers it

- State: fixed
- Class: D
- Takes: an operator's act
- Found by: an independent trial
- Tests: `TestARevocationSettlesADisputeWithoutTheOtherNodesSettings`, `TestARefusalOverAMistakenFileHoldsUpNothing`

**How it showed.** This is what was left of [754](754-stolen-does-not-settle.md), and the test is that bug's first. Without `--config` the command succeeded, but did not revoke the first successor's key, and `relay keys sign` refused as before.

**Cause.** Nothing that the command read knew of the other key. The command that was refused had seen it, but left no note, since a note of a dispute once held up routine changes after a mistaken file was put right.

**The fix.** A refusal notes the disputed keys in `NAME.refused`, beside the identity. That is no dispute, and holds nothing up. Only `--stolen` acts on it, and revokes the noted keys of its own node, which it is giving a new key in any case.
It backdates no revocation that it makes anyway, and a damaged note is only a warning. If no command was ever shown the other entry, nothing at the offline folder can know of it, and a reload is what finds the fork.

**Cost.** One small file in the offline folder, after such a refusal.
