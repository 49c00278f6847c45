# 2372. `archive verify --through` passes a notary's archive that has lost 19 of 20 closings

- State: fixed
- Class: B
- Takes: two committees, as after a change of key
- Found by: an independent trial
- Tests: `TestEveryCommitteeMustReachTheDeadlineThatIsAskedFor`

**How it showed.** This is finding F72, on the unchanged programs of 4ac16274. A copy of an archive with two committees had lost 19 of the first one's 20 closings, and `archive verify --through` called it sound.

**Cause.** It was content if any one committee reached the deadline.

**The fix.** Every committee must reach it. `--through COMMITTEE=DEADLINE` gives one its own, and finds a committee that is missing altogether.
Folders that hold both a ledger's volumes and closings had `--after` and `--through` dropped for the volumes, in silence. That is now refused.

**Cost.** A committee that has gone idle, and not yet retired, needs its own `--through`.
