# 265. An operator's commands from two machines at once cut each other off until both time out

- State: fixed
- Class: D
- Takes: plain use
- Found by: a developer of the connector
- Tests: `TestAnOperatorsCommandsFromTwoMachinesAreBothAnswered`

**How it showed.** This is what remains of [bug 91](091-two-commands-at-once.md). Two commands use copies of one key, with replicas 50 ms apart. Neither is answered in a minute, and both say to repeat the command with its `--key`. That is safe.

**Cause.** A ledger keeps one link for each member, and the lock on the key file reaches no other machine.

**A first try.** The command's core was made to send nothing for a random, growing time after it lost the leader. The test still failed five runs of five, probably because the shell beneath it dials again by itself, to look for a detour.

**The fix.** When most of the replicas that have answered it end their links, a command stops its whole shell, keeps silent for a random time that doubles from a quarter of a second, and begins again with the same key. So the later dialler finishes first.

**What it costs.** If a majority of the replicas restart during a command, it goes on up to half a second later.

**The tests.** The test, on real processes, failed five runs of five without the fix, and passed 11 of 11 with it, in under 1.5 s each.
