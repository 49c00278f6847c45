# 715. A notary whose full disk refuses only its copy of the directory runs on

- State: fixed
- Class: E
- Takes: a full disk
- Found by: a check of the promises
- Tests: `TestADiskThatRefusesTheDirectoryStopsOnlyReplicasAndNotaries`

**How it showed.** The rule `stops_on_a_bad_disk` failed once, in one run of `lab/check/ordeal.py --seed 15101 --rate 15 --seconds 60 --only in_turn ghost hung full dark damaged relapse ahead behind kill pause cut empty old`.
A notary's disk was filled, and an entry of the directory changed just then. The notary logged that it could not keep the directory on disk, and ran on for the 5 s until the fault ended. Nothing was lost.

**Promise broken.** P41: a full disk stops a replica or notary with the error.

**Cause.** Every node logged a failed write of the directory and tried again later, since peers put right whatever a restart forgets. A notary stopped only when a write to its store failed, and an idle one makes none. So did a replica.

**The fix.** A replica or a notary stops with the error if that write finds the disk full, over its quota or failed. After any other failure, such as too many open files, it still tries again, and so do the other kinds of node.

**What it costs.** Such a node stops a little sooner than at its next write to its store. It could not have settled anything without that write, so what [bug 350](350-full-disk-strands-money.md) asks for still holds.

**The test.** It fails without the fix, for a notary and for a replica.
