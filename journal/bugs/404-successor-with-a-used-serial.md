# 404. A machine that is replaced from a backup gets a serial that is already used, and never joins

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestAMachineThatWasReplacedFromABackupJoinsByTheGuide`

**How it showed.** One replica's key was changed. Another was then replaced with `relay keygen --replace`, from a copy of the offline folder and the directory that was made before.
Both entries had serial 6, so the peers ignored the second and refused its key. It showed on real processes. Two replacements from one folder, one after the other, did no harm.

**Cause.** The command could not learn of the first entry. Nor did a better entry help once the successor was running: its certificate kept the one with which it had started.

**The fix.** `relay keygen` and `relay keys sign` take `--config`, and follow what that node has. A node's certificate carries its latest entry. [The guide](../../docs/guides/keys.md#sign-from-a-backup) has the steps.
A command that is given only old copies still uses a serial again, since it cannot know better. The successor then does not become ready until those steps are followed.

**What it costs.** One more certificate for each entry of a node's own firm.

**The test.** It follows the guide on real processes. With the old certificate, the successor was not ready after 20 s.
