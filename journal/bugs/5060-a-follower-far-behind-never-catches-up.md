# 5060. A distant replica that has missed 32 MiB of log never catches up, and one more failure stops the ledger

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: an independent trial (G6)
- Tests: `TestADistantFollowerCatchesUpWithMoreLogThanALinkTakesAtOnce`

**How it showed.** One replica of three, 30 ms away, was cut off while 40 MiB of log was written. When the line was back it was promoted, and got not one entry. Its link ended about eight times a second.
When another replica died, the ledger answered nobody for 70 s to over 330 s, until a checkpoint trimmed the log and a snapshot was sent in its place.

**Cause.** Raft was allowed 8,192 messages on their way to a follower, and any number of bytes. So at the follower's first acknowledgement it sent all that was lacking. A link ends when it has over 32 MiB unsent, and a new connection had not yet carried one whole message by then.
The leader keeps 64 MiB of log for a follower, or up to 1 GiB with a large book, and nothing compared the two limits.

**The fix.** Raft may have `link.MaxBurst` on its way to each follower, which is half of what a link takes. Copies of a log or snapshot already kept to a window of the same size, and the archive is fetched 64 KiB at a time.
We turned down sending a snapshot beyond that distance, since that has the whole book, and raising the link's limit, which would only move the fault.

**Cost.** A follower gets at most 16 MiB in each round trip. That is as much as a leader lets ordinary commands put in the log in one of its own.

The trial's script shows the bug on the last release. On the code just before this fix it no longer did, in three runs, and we did not trace why. The test fails there without the fix, and passes with it.
