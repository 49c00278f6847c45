# Tests that failed by chance

A test that fails now and then stops a change from landing, and so does the test of an open bug if it passes now and then.
Where the fault was the system's, it has [a bug's page](bugs/README.md). This page has those where it was the test's.

**The test of [bug 845](bugs/845-going-back-unseen.md) passed in 2 runs of 169.** It compared the IDs of a lost payment and of its repeat.
An ID covers whether the payment is prompt, which depends on whether the receiver's latest listing has reached the sender. In the pass that we traced,
only the repeat was prompt, and the nonces were equal. The test now compares the terms without that flag, and failed in 360 runs of 360.
`TestARepeatIsANewPaymentIfBothLedgersGoBackSoonAfterASkip` shares the comparison, so it can no longer pass by that luck.

**Two runs of `lab/check` could share their loopback addresses.** Each chose one of 250 subnets by its process ID, and CI starts two side by side.
With equal IDs forced on two runs, one stopped with "the proxy did not start". A run now claims its subnet by listening on it, and both passed.

**A test could take the ports of a network that `relay init` had just written.** Nobody holds those until the network starts, and hundreds of tests
took one of the same 352 blocks for a network of `lab/pocket`. One such test failed with "address already in use" on a busy machine. We did not find
who had its port, so this cause is from reading. `lab/pocket` now takes blocks that `relay init` never chooses. `loopback.Address` and
`local.Create` still choose among the 352, for far fewer tests.
