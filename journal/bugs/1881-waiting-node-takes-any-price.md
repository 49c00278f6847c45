# 1881. A connector's waiting node takes any rate, and offers it when it takes over

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of standbys
- Tests: `TestATakeoverOffersThePricesThatARestartWould`

**How it showed.** A rate was made ten times what it had been, in both files. The active node refuses that, but the waiting one took it, and offered it after a takeover.
The reverse failed too. After three rises of under 15%, a node that had once been active took over, and withheld the pair, since the rate was 44% from the last that it had offered.

**Cause.** Only an active core checked prices and saved the last rates.

**The fix.** A waiting core does both, with the same code. A node that was down through changes of more than the band still withholds the pair, and logs why.
