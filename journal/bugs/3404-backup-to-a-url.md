# 3404. A backup to a URL reports success, and lands in a local folder

- State: fixed
- Class: B
- Takes: a URL where a folder is wanted
- Found by: an independent trial
- Tests: `TestAURLIsNotTakenForAFolder`

**How it showed.** `relay ledger backup CONFIG s3://backups/kenya` said how far the backup went. It had written the folder `s3:/backups/kenya`, beside the replica that the backup should outlive.

**Cause.** To the system, a URL is a relative path like any other.

**The fix.** A path whose first part ends in a colon, as in `s3://bucket` or `host:/folder`, is refused before anything is done. One check covers every argument and flag whose help asks for a file or a folder, with `$RELAY_NET`.
Another covers the settings `data`, `archive`, `directory` and `key_file`. Every other setting names a file that must be there already. A local folder with such a name can still be given as `./s3:/bucket`.
