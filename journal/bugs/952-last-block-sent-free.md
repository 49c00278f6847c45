# 952. A faulty notary that keeps asking for blocks is sent fifty times its share

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a run of the tests on crowded cores
- Tests: `TestAMemberThatKeepsAskingIsSentOnlyItsShare`, `TestAFloodUsesOnlyItsSendersShare`

**How it showed.** In `TestAFloodUsesOnlyItsSendersShare`, a second of fetches allocated 22 MB in some runs and 460 MB in others, where the limit is 512. The larger figure came whenever the log had begun with an empty block.

**Promise broken.** docs/notary.md: a member that asks for blocks is sent at most 8 MiB a second.

**Cause.** A block was added to the answer first, and charged afterwards, but only if the member was not in debt by then. So a member that asked whenever its debt had just been paid off got into debt for the lookup or for a small block, and had the next block free.

**The fix.** Every block that is sent is charged, and the answer ends with the one that makes a debt.

**What it costs.** An honest member that has used up its share is sent one block fewer in that answer.

**The test.** It asks every millisecond for a second. It was sent 470 MB without the fix and 2.8 MB with it, in five runs of five each.
