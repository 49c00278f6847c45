# 80. If two processes of one wallet have both been alive, an order whose hops were locked can be called refused

- State: open
- Class: B
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestAnOrderThatAnotherLivingProcessLockedIsNotRefused`

**Seen at ccfae1d** (simulator): "is said to be refused, and its slots are map[voided:1]", with two connectors' hops prepared; 1 of 1 run, 0.1 s. The control passes.

**How it shows.** A paused wallet is taken for dead, and a second is started. The first wakes, takes an order, sends its `Lock`s and dies. The second gets the repeat, and answers `refused` where `refunded` is right. The sender is not charged, so only the word is wrong. The documents neither allow nor forbid a second process.

**Promise broken.** promises.md 7: "*Refused* means that no hop was locked."

**Cause.** `mayPredate` (`lock.go`) allows only for processes that ran before `s.started`, which `CaughtUp` sets once.

**A way to fix it.** The cheap remedy is to say in promise 7 that a wallet runs one process at a time, and to drop this test. Moving `started` whenever a link to the ledger ends was tried. It passes this test, but turns more refusals into `refunded`, and three of the simulator's seed tests then fail, since they allow that only after a restart.
