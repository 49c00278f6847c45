# 2662. A reference core that starts during a dump hangs, and stops the one that is serving

- State: fixed
- Class: D
- Takes: a start of the core during `pg_dump`
- Found by: an independent trial
- Tests: `TestACoreThatStartsDuringADumpStopsNoOther`

**How it showed.** The new core did not serve until the dump ended, and a payment through the old one was refused as `unavailable`. No release had this bug.

**Cause.** Every start ran `ALTER TABLE ... ADD COLUMN IF NOT EXISTS`. That waits for an exclusive lock even if the column exists, and all later use of the table queues behind it.

**The fix.** A start alters the table only if the catalogue lacks the column. It then waits 100 ms at most for the lock, and tries again after a second.

**Cost.** The one start that upgrades a database still waits for a dump to end. The older core serves meanwhile, with those pauses.
