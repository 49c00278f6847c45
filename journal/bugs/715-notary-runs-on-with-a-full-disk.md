# 715. A notary whose full disk refuses only its copy of the directory runs on

- State: open
- Class: E
- Takes: a full disk
- Found by: a check of the promises
- Tests: `lab/check/ordeal.py --seed 15101 --rate 15 --seconds 60 --only in_turn ghost hung full dark damaged relapse ahead behind kill pause cut empty old`

**How it shows.** The rule `stops_on_a_bad_disk` failed once, in one run. A notary's disk was filled, and an entry of the directory changed just then. The notary logged that it could not keep the directory on disk, and that the disk was nearly full.
It ran on for the 5 s until the fault ended. Nothing was lost, and every other rule held. The run depends on timing, so its seed may not show it again.

**Promise broken.** P41: a full disk stops a replica or notary with the error.

**Cause.** A failed write of the directory is logged and tried again later, on purpose, since peers put right whatever a restart forgets. A notary stops when a write to its store fails, and its log shows no such failure in those seconds.

**A way to fix it.** Not tried. To stop at that write would keep the promise to the letter, but would also stop a notary that can still settle what it holds, which [bug 350](350-full-disk-strands-money.md) asks for.
