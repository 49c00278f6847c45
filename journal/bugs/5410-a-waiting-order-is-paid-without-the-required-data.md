# 5410. An order that was waiting is paid without the data that is now required

- State: fixed
- Class: E
- Takes: a change of a sender's verified data, or of `require`, while its order waits with nothing locked
- Found by: an independent trial (G41)
- Tests: `TestARuleBindsAnOrderThatWasWaitingWhenItWasMade`, `TestTheCoreSeesDataThatWasChangedAfterItHadAgreed`

**How it showed.** Two orders waited for a connector. The provider identified one sender, and turned `require` on. One was then paid with the originator that its customer had written, and the other with no data.

**Cause.** Both rules were checked once, as an order was taken. Only the lists were checked again before money was locked.

**The fix.** One function, `mayLock`, has every rule of the provider's, and comes just before each first hop. An order whose data is out of date goes back through its checks, so the core and the receiver's provider see what it will carry.
A retry keeps the provider's data if its first attempt had some. The test makes each of five changes at each of four places where an order can wait.

**Cost.** A provider that identifies senders reads the sender's row twice more for each attempt.
