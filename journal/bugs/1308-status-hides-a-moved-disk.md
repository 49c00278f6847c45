# 1308. After a network's folder is moved, `relay up --only` and `relay status` do not say why its replicas wait

- State: fixed
- Class: E
- Takes: a folder that was moved or renamed, and `relay up --only`
- Found by: a tester of bound disks
- Tests: `TestStatusSaysWhyAReplicaWaits`

**How it shows.** After `mv n1 n2`, `relay up --net n2 --only '*'` says that it has started 11 processes, and `relay status` shows each replica as "starting", for as long as they run.
Only a replica's log, or `relay admin status`, says to start it with `--old-machines-off`, and `relay up` has no such flag. A plain `relay up` gives the word itself, and was ready in under a second.

**Promise broken.** A node that waits for its operator says what to do.

**Cause.** `relay status` shows whether a replica serves, and not its reason. A network on several machines is always started with `--only`.

**Fix.** `relay status` asks each starting replica on its own machine for its reason, and prints that. `relay up --only` still gives no word for old machines, since it cannot know that they are off.
