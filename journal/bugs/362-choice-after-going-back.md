# 362. A wallet that goes back a release ignores a confirmed "auto-accept off", and signs unasked

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestAFolderIsMarkedOrRefused`

**How it showed.** A wallet was upgraded from ccfae1d, put back, and upgraded again, with its disk kept. The earlier release ignored a choice that was made under the later, and the later ignored one that was made meanwhile. Each signed for a payment unasked, in 2 runs of 2 on real processes.

**Cause.** The fix of [bug 56](056-auto-accept-lost-with-disk.md) moved choices from `choices.json` to the ledger, and left the data folder looking like one that the earlier release could use.

**The fix.** A starting wallet leaves `choices.json` in format 2, which has the same content. Earlier releases stop at that, and say to upgrade.

**What it costs.** A wallet cannot go back with its disk. With an empty one the earlier release starts, and has bug 56 as it always did.
`TestOpenPaymentsOpensNothingUnlessConfigured` now allows this file in the folder.

**The tests.** The test failed without the fix, and passes with it. In one rerun of the case, ccfae1d refused to start: "this program is too old for the data".

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
