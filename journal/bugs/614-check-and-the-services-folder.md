# 614. `relay check` refuses a data folder that systemd has yet to make, and passes one that cannot be written

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestCheckJudgesADataFolderAsTheServiceWillFindIt`

**How it showed.** As the service's user, the check refused `data = '/var/lib/relay/INSTANCE'` before the first start, though `deploy/relay@.service` asks for that. It passed a folder that a start as root had left, in which the node could not start.

**Cause.** The fix of [bug 607](607-check-passes-bad-folder.md) took a folder that the user could not make for one that nobody would, and a folder with its mark for one that could be written.

**The fix.** A folder that is missing from `/var/lib/relay` passes if only permission is lacking. In a marked folder, the user must be able to write the folder and each store's lock.

**What it costs.** The check cannot know that such a node will be started by systemd. It does not look at every file's owner, since the folder may hold an operator's own.

**The tests.** The test fails both ways without the fix. The first cases, with a notary and a connector as another user, now agree with the start.
