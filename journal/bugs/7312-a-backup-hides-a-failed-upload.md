# 7312. One missing file makes a backup send no volume, and pass

- State: fixed
- Class: E
- Takes: a volume that lacks a file while it waits for the store
- Found by: an independent trial
- Tests: `TestABackupSendsTheSoundVolumesAndFailsForOneThatLacksItsSeal`

**How it showed.** Nine volumes waited in a stopped replica's folder, and the oldest had lost its seal. The backup sent none, and ended with 0.

**Cause.** It took any missing file for a missing archive folder, and the upload stopped at its first failure.

**The fix.** It looks for the folder first, and any later failure refuses the backup. A damaged volume no longer holds up the rest, here or in `relay archive move`. In the same trial it now sends eight, and names the file.

**Cost.** None.
