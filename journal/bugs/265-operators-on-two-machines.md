# 265. An operator's commands from two machines at once cut each other off until both time out

- State: open
- Class: D
- Takes: plain use
- Found by: a developer of the connector
- Tests: `TestAnOperatorsCommandsFromTwoMachinesAreBothAnswered`

**How it shows.** This is what remains of [bug 91](091-two-commands-at-once.md). Two commands use copies of one key, with replicas 50 ms apart. Neither is answered in a minute, and both say to repeat the command with its `--key`. That is safe.

**Cause.** A ledger keeps one link for each member, and the lock on the key file reaches no other machine.

**What was tried.** The command's core was made to send nothing for a random, growing time after it lost the leader. The test still failed five runs of five, probably because the shell beneath it dials again by itself, to look for a detour. The pause would have to stop the shell too.
