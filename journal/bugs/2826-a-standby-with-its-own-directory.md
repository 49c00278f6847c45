# 2826. A change of key shuts out a standby that has its own copy of the directory

- State: fixed
- Class: D
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAStandbyWithADirectoryOfItsOwnFollowsAChangeOfKey`

**How it showed.** It is what was left of bug 2358. The standby had the new key file, and both nodes were reloaded, but it did not take over.

**Cause.** A node hears of entries on its links, and its own firm's new entry ends them all.

**The fix.** A node that refuses one of a pair for its old key sends it its firm's entry before it hangs up. The standby checks that as any other entry, and takes the new key from its file.
To put the entry in the key file was the other way, but earlier releases could not have read that.

**Cost.** Such a refused connection stays open for up to a second, among those that have yet to show whose they are. A thief of the old key learns the entry that revokes it. It takes peers of this release.
