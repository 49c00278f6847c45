# Asking a sound node whether it may stop

**The problem.** Operators replace disks one at a time, each when the last notary says that it is ready. A notary that has lost its disk and has an old directory file
may not know of its committee, and then says that it is ready with no seat ([bug 730](bugs/730-directory-confirmed-by-one-as-old.md)). If more than f do that, the committee's log is gone.

**The decision.** Ask the node that is about to go, and not the one that has come back. `relay admin may-stop` has it ask each member of each of its committees whether it has caught up with that committee.
A wiped notary also stays unready until two other notaries have confirmed its directory.

| The last notary came back with | Its own word, before | Its own word, now | The next one's `may-stop` |
|---|---|---|---|
| an empty disk, and a file that lists fewer than two other notaries, all as ignorant | ready | unready | no |
| an empty disk, and two or more notaries as ignorant as itself, cut off from the rest | ready | ready | no |
| a disk and a file that are both older than the committee | ready | ready | no |

The first and last rows are tests. The second follows from the last, since the next notary sees the same thing.

## Why its own word cannot be made right

In the last two rows its files and its messages are exactly those of a notary in a network that the newer ones never joined. There it must become ready. So no rule of its own can tell the two apart.
The knowledge is only in the other members, and the next to go is one of them. If that one is ignorant too, it has no seat, and stopping it loses nothing.

## Options

- **Wait for every member in the file.** Any one that is down or hostile would keep a wiped notary unready for good, and the last row would remain.
- **Have the command read the other nodes' admin endpoints.** They belong to other firms.
- **Use what the node has lately heard in the log.** An idle log says nothing, and a member may have gone a moment ago. A question with a random number costs one round trip and is never stale.
- **Make `relay admin stop` refuse.** A whole network must be able to stop, and most nodes are stopped by a supervisor's signal anyway.

## What it does not do

It reserves nothing: two operators who ask at once may both hear yes. A faulty member may say that it has caught up, which is one of the f faults in any case.
A committee whose charter has ended needs only the members that are still in the directory, or one departure would make the answer no for good.

A ledger's replica answers the same command. It needs all the other voters to be ready, since it cannot rejoin without them, and they must be a majority of the replicas.

## What it costs

A network with fewer than three notaries needs `--directory-is-current` once after a lost folder, or at a first start in a folder that `keygen` did not make. It was ready after 2 s before. It decides payments meanwhile.
