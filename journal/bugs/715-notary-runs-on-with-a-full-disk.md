# 715. A notary or replica whose full disk refuses only its copy of the directory runs on

- State: open
- Class: E
- Family: faults
- Takes: a full disk
- Found by: a check of the promises
- Tests: `TestANotaryStopsWhenItsDiskHasNoRoomForTheDirectory`

**How it shows.** The rule `stops_on_a_bad_disk` failed once, in one run of `lab/check/ordeal.py --seed 15101 --rate 15 --seconds 60 --only in_turn ghost hung full dark damaged relapse ahead behind kill pause cut empty old`.
A notary's disk was filled, and an entry of the directory changed just then. The notary logged that it could not keep the directory on disk, and ran on for the 5 s until the fault ended. Nothing was lost.

It shows on a replica too. In one run of `lab/check/ordeal.py --seed 17106 --rate 15 --seconds 50 --only in_turn ghost expel full damaged relapse`, a replica logged the same and ran on for the 4.9 s of its fault. Every other rule held.
Any ordeal that mixes `full` with `ghost` or `expel` can fail in this way. The test covers only a notary.

**Promise broken.** P41: a full disk stops a replica or notary with the error.

**Cause.** Every node logs a failed write of the directory and tries again later, since peers put right whatever a restart forgets. A notary or a replica stops only when a write to its store fails, and that store may have room of its own.

**What was tried.** Replicas and notaries stopped at that write too. That kept the promise to the letter, and cost a connector money: see [bug 733](733-directory-change-stops-a-full-ledger.md).
Four full notaries also stopped together, and payments that had been accepted in time were refunded. This bug loses nothing, so the change was undone.
