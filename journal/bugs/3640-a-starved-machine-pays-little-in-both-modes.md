# 3640. With a quarter of its cores, a network that carries both modes pays under 15% of its top rate

- State: open
- Class: E
- Family: overload
- Takes: a machine that loses three quarters of its CPU under load, with notaries on it
- Found by: a benchmark
- Tests: `TestAStarvedMachineStillPaysInBothModesAtOnce`

**How it shows.** `starved --on small` leaves 153 processes two cores, and pays about a twentieth of the top rate, as does `starved-start`, and as f2ee2c13 did. No money is lost, and [universal payments alone](../credits.md) meet it.

**Cause.** The work that does not depend on the load takes nearly all of the two cores. Notaries had 36 to 38% of them while they decided some 200 payments a second, and CometBFT alone had 14%. It leaves no gap between blocks once they are slow.
Every process that is awake gets an equal share, so the busiest wallet's rounds took up to 5 s.

**What was tried.** More credits gained nothing. With a longer target and longer rests between rounds, one start paid 15.8%, but the rests did harm in a flood. Not yet tried: spacing blocks and ledgers' entries by the strain, and lending a wallet a second thread as a leader is lent one.

**With credits that follow the beat.** The longer target is gone, since it made a late network later. The test was not run again.
