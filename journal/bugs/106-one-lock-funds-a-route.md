# 106. With no money of its own, a wallet locks two thirds of a connector's account, where the limit is a quarter

- State: open
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAWalletWithNoMoneyLocksNoMoreThanAQuarter`

**Seen at ccfae1d** (simulator): "with none of the wallet's money, after 30 s, c has A:43988 B:65982 locked, of 100000 on each", and "small has A:21996 locked, of 37000"; 1 of 1, 0.1 s. The control passes.

**How it shows.** A wallet sends one `Lock` and never funds it. The early escrow pays a connector, which forwards it as usual, and so on for five hops: round one connector, or on to a smaller one. All comes back at the deadline, within 40 s.

**Promise broken.** threat-model.md: "about 1% of a connector's account idle with none of its own money, in bursts of a quarter".

**Cause.** Only `lock` (early.go) charges `Early.Advance`. `forward` takes any real incoming escrow as proof that the origin has locked money, but it may be another connector's unbacked one. The next connector cannot tell.

**A way to fix it.** Not tried. If the terms need consents and a connector is the payer, hold the forward to the origin's quarter too. Large honest payments could then be refused, and the wallet must retry them without consents. The harm is small and short, so it may be better to correct the threat model's numbers and drop this test.
