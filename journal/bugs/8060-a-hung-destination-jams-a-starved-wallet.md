# 8060. On a wallet that is short of CPU, one hung destination delays or refuses payments to a quiet, sound one

- State: open
- Class: E
- Family: overload
- Takes: a wallet that is far short of CPU, a hung ledger, and under one payment a second to the others
- Found by: an independent trial
- Tests: `TestAHungDestinationLeavesAQuietOnePromptOnAWalletThatIsShortOfCPU`

**How it shows.** A starved wallet was ordered 20 payments a second to a ledger that hung, and one every 2.5 s to a sound one. In five runs of five the latter took up to 2.5 to 5.5 s. In the two whose receivers accept by hand, some were refused as `busy`. None was refused without the fault, and it did not show at two payments a second.
Before wallets looked for jams, none was refused, and they took 0.6 to 2.1 s. No release has this.
In the test, which has the gate alone, 6 of 8 are paid within a second. All are with ample CPU, or if `Jammed` is always false.

**Cause.** `Gate.Jammed` takes 1.6 s without an arrival for a jam, even if all that is under way is in a stalled lane. `blocked` counts that lane's credits too, and the sound lane must share one scout in 1.6 s with it.

**The fix to try.** Use `g.used-g.stalled` in both. This test and `TestSparseLanesDoNotKeepAFullMachineLate` then pass. But in a true jam most lanes may count as stalled, so it needs a run on a large network, which we have not made.
