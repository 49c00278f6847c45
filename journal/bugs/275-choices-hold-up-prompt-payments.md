# 275. A customer can hold up its prompt payments for seconds by repeating "auto-accept on"

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a tester of the fix of bug 56
- Tests: `TestAChoiceThatIsBeingSavedDoesNotHoldUpAPromptPayment`

**How it showed.** A customer kept 60 calls of `PUT /auto-accept true` open. With 50 ms each way between the wallet and its ledger, prompt payments to it took 6 to 12 s, and not 0.11 s. A connector allows them 2 s. The fix of bugs 56 and 253 brought this.

**Promise broken.** protocol.md: no customer can delay a prompt payment.

**Cause.** An offer waited in one queue with all of its account's calls to choose, and each of those takes three round trips to the ledger.

**The fix.** An offer waits only for the first read of its account's choice, in a queue of its own (`recallChoice`, in `receive/choices.go`). It is then judged by the latest choice that the wallet knows of. A choice that is still being saved has not been confirmed, so it need not apply. A read of the account still waits behind it, which is what bug 253 needs.

**What it costs.** An offer that comes while "off" is being saved may be accepted automatically. One that comes after the answer is not.

**The tests.** The test has the ledger sit on one choice for good. Without the fix the payment had not been made after two minutes, and the control, in which another customer chooses, passed. With it both passed 5 runs of 5. On real processes, payments then took 0.11 s during the calls, in 1 run of 1.
