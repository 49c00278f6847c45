# 3408. The history shows local times with no zone, and the statement of that day is empty

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestATimeThatIsShownCanBeGivenBack`

**How it showed.** Far from Greenwich, `relay history` showed a payment on one day, and `relay statement --from` that day lacked it, with the exit status 0.

**Cause.** Statements, exports and the desk count days in UTC. The history, the audit log, the list of tokens, a quote, a deadline and the console showed local times, and did not say so.

**The fix.** The commands write every time in one way, in UTC and RFC 3339, which every flag for a time takes. The console shows UTC too, and says so; its test in a browser runs in another zone.
Local times with an offset would have been exact, but their date would still be another than the statement's.
