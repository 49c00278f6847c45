# 5281. Once an old volume has been moved, a search misses today's payments

- State: fixed
- Class: B
- Takes: a volume of the archive that is away, and a filter with no `--from`
- Found by: an independent trial (G28)
- Tests: `TestASearchFindsWhatIsAtHandThoughAVolumeIsAway`

**How it showed.** With the oldest volume on tape, an account made 70 payments to one receiver. `relay history --with` listed 50, exited 0, and said that any older ones were in the archive. A search that matched less than a page gave only the error `archived`.

**Cause.** A filtered page is full unless it is the last, so the wallet read on until it met the gap, and then dropped the matches that it had.

**The fix.** A search that meets the gap returns what it has found, and only its next page is `archived`.

**Cost.** None. A search that has found nothing when it meets the gap is still `archived`, since it cannot tell.

**Why it was missed.** The tests with a volume away read histories with no filter, and the simulator has no search.
