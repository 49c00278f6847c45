# 2545. A notary whose archive's disk hangs stops checking and copying closings, with no alarm

- State: fixed
- Class: E
- Takes: a disk that hangs
- Found by: a review
- Tests: `TestAnArchiveThatHangsRaisesAnAlarm`

**How it showed.** On real cores whose jobs were held, the status said nothing of the archive. It was not shown on processes.

**Cause.** The keeper runs one survey or copy at a time, and raised its alarms only from their results.

**The fix.** A job that has not returned after a minute raises an alarm, in the log and under `archive` in the status. A call that hangs cannot be ended, and a second would hang too.

**Cost.** None.
