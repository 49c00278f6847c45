# 5170. Replicas are replaced in turn by the guide, every command succeeds, and the archive is lost

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: an independent trial (G17, K39)
- Tests: `TestReplicasThatAreReplacedAsSoonAsTheyMayStopKeepTheArchive`, `TestAReplicaIsNeededUntilAMajorityHaveItsArchive`, `TestVolumesThatNoReplicaHasHadKeepNoneFromGoing`

**How it showed.** Each of three replicas was replaced in turn: add its successor, `relay admin wait`, `relay admin may-stop`, `relay ledger replicas --remove`, and delete its folder. The successors were still fetching the archive.
Afterwards 29 of 30 confirmed payments gave `archived`, for good. No command had mentioned the archive.

**Cause.** A new replica is ready, and votes, once it has the log and the history at hand. What its archive lacks went only into its own status. `may-stop` and the removal counted votes alone, and two sentences in the guides were the only guard.

**The fix.** Both now ask the replicas what their archives lack, by the new message `Holdings`. A replica may go only if a majority of the voters, without it, have all that it may have.
A replica that is silent, or has not yet looked through its archive, counts as lacking everything if it is to stay, and as having everything if it is to go. The removal takes the vote away at once, as before. It waits before it unlists the replica, which goes on lending volumes meanwhile.

| Option | Why not |
|---|---|
| Give no vote, or be unready, until the archive is fetched | A ledger that has lost a replica would have none to spare for hours. |
| Refuse while any replica says `archive_lacks` | After a restore without the archive they all say so for good, and no replica could be restarted or removed. So the answer has the spans, and what the leaver lacks too does not count. |
| Ask only that one other replica has it | One failed disk would then lose the history. |

**Cost.** `may-stop` cannot tell a restart from a replacement. So with three replicas, it holds back a restart of the other two while one is fetching. A removal can give up after its two minutes, and must be run again. One message and the call `GET /may-remove` are new.
Nothing can stop an operator who deletes a folder without asking.

**Why our checks missed it.** The test of replacing every replica waited ten seconds after each, and its archive took less. `lab/check` waits for `archive_lacks` to end, as the guide said. `lab/life` does not run these commands, nor does the simulator, and the audit reads only the replicas that are left.
