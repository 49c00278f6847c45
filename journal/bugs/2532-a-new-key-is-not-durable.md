# 2532. A new key may not outlast a power cut

- State: fixed
- Class: A
- Takes: a power cut just after a key is made
- Found by: a review
- Tests: `TestAFileInNewFoldersOutlastsAPowerCut`

**How it would show.** A power cut just after `relay keygen` could lose an identity whose entry had been printed, or leave `node.toml` empty. It was found by reading, and not reproduced.

**Cause.** A key's file was synced, but neither its folder nor that folder's parent. Settings were not synced at all.

**The fix.** All are synced now. The test covers the making of folders; the commands write to the real disk, where a test cannot cut the power.
