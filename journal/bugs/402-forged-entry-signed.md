# 402. Revoking a replica's key signs an entry that its thief has forged, and so can give the thief the mint

- State: fixed
- Class: C
- Takes: a hostile stranger
- Found by: a developer of the directory
- Tests: `TestRevokingAKeySignsNothingThatItsThiefWrote`

**How it showed.** A thief who can write a node's `data/directory` leaves a later entry of its firm there, with its own key as the operator's. The firm runs `relay keys change --stolen`, as the guide says, and its identity signs that entry.

**Cause.** A node checks no signature in its own memory, and the command started from the node's entry if that had the higher serial.

**The fix.** A draft starts only from an entry that the identity has signed, or from the one in the offline folder. The command warns of a forged one, and the guide says to leave that file behind.

**What it costs.** Nothing.

**The test.** It runs the real command. Without the fix, "the firm has signed the thief's key in as its operator's".
