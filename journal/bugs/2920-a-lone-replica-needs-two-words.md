# 2920. A rebooted lone replica asks for `--vouch` and `--clock-is-right` in turn, and takes only one

- State: fixed
- Class: D
- Takes: a reboot while no notary or connector can be reached
- Found by: an independent trial
- Tests: `TestAReplicaTakesAVouchTogetherWithAWordForItsClock`

**How it showed.** With `--vouch` it says to restart it with `--clock-is-right`, and with that it asks for `--vouch`. Both together are an error. So it does not serve until another firm answers. In the trial, the removal of the file `boot` played the reboot.

**Cause.** Since [2318](2318-old-image-serves-alone.md) it needs both words, each lasts for one start, and `nodeCommand` makes the flags exclusive.

**The fix.** A replica takes any of `--vouch`, `--old-machines-off` and `--clock-is-right` together.

**Cost.** None.
