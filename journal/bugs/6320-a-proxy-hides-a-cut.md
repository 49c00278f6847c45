# 6320. Behind some proxies, a cut link takes up to 6 s to notice

- State: open
- Class: E
- Family: faults
- Takes: a proxy that ends TCP and keeps both ports, on a link with no universal payment
- Found by: a review (K32)
- Tests: `TestACutThatAProxyHidesIsGoneRoundWithinASecond`

**How it shows.** A node is cut off from a ledger's leader, and goes round by another replica only after up to 6 s. It took 0.65 s before [the kernel was left to see cuts](../the-beat.md). In the test it takes 5 s. Payments wait meanwhile.

**Cause.** The proxy acknowledges the data, so the kernel sees no stall, and a link at ease pings only every 3 s. Most proxies are found, since the two ends see different ports, and such a link pings as before. So does one that carries universal payments. A proxy that keeps both ports is not found.

**The fix to try.** Ping soon whenever a request has had no answer, whatever the kernel says. We have not measured what that costs at the top rate.
