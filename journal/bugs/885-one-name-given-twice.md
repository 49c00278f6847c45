# 885. If a thief of the keeper's key gives one name to two identities, some nodes cannot start on the directory that mends the theft

- State: fixed
- Class: C
- Takes: a stolen keeper's key, and a hostile member
- Found by: a tester of the core
- Tests: `TestANewKeepersFileIsTakenThoughAThiefGaveANameTwice`

**How it showed.** The thief admits two firms under one name, and some nodes hear of each first. The keeper starts a new directory and expels that name, as the threat model says.
`relay directory remove` takes one identity and refuses the other as `name_taken`. Every node that knows the other refuses the whole new file, so it keeps the thief's firm and the stolen key. At its next start it exits with 1.
On real processes 4 nodes of 9 refused the file, in this release and the last. With two names all took it.
A wiped notary does not become ready either, if none of its peers has the identity that its file expels: we waited 45 s.

**Promise broken.** P66: a stolen keeper's key is mended by a new directory.

**Cause.** A file has one admission for each name. `Register.admit` refuses one that names another identity even if it is an expulsion, and any refusal spoils the file.

**The fix.** An expulsion in the operator's file shuts out whichever identity has that name at the node, unless that is pinned. The identity that is held keeps the name, so the keeper still cannot give it to another. The node's own record of that has no valid signature, so it does not spread.

Two simpler ways were not safe. If the expulsion took the place of the admission that is held, a keeper could then admit its own identity under a known firm's name. If it were passed over, the thief would stay a member.
