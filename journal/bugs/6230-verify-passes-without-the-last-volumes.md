# 6230. `relay archive verify` passes an archive that lacks its last volumes

- State: fixed
- Class: B
- Takes: lost volumes, and no `--through`
- Found by: a review (K23)
- Tests: `TestAnArchiveThatLacksItsLastVolumeDoesNotPass`

**How it showed.** With its last volumes gone, an archive was called sound. The guide warned of that.

**Cause.** An archive cannot show where it should end, and the flag that says so could be left out.

**The fix.** Without `--through` the command still reads everything and names any fault, but it does not pass. `--through 0` asks about only what is there. We turned down reading the end from the folder's `.through` file, since a store or a tape has none, and it is lost with the volumes.

**Cost.** A script that runs the command must add the flag.

**Why it was missed.** It was known. `lab/check` always gives the flag, and the simulator, `lab/life` and the audit do not use the command.
