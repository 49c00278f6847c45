/*
 * Protocol 2: one order, repeated for ever, on a ledger that forgets.
 *
 * The sender's wallet may lose its disk at any time, and a command stays in flight for ever, so
 * this covers a partner and a standby that both send commands. The order carries its time, in its
 * key or as a deadline. With UNTIMED it does not, and is repeated only while some attempt is at hand.
 * The claim is promise 7, and that nobody is told "refused" once a connector was asked to lock.
 */
#define EMPTY 0
#define PREPARED 1
#define EXECUTED 2
#define REFUNDED 3
#define VOIDED 4
#define LAST 2
byte slot[LAST + 1];
bool saysRefused; /* The note of a void of attempt 0. */
bool old;         /* The ledger's floor has passed the order's time. */
bool filled;      /* Some attempt has been filled, whether or not it is still at hand. */
byte paid;
bool locked; /* Somebody's money was locked for this order. */

#define PAID 1
#define CAME_BACK 2
#define REFUSED 3
byte answer;

/* The wallet. It can tell from the order's time whether it has restarted since the order could first be locked. */
bool restarted, sentLocks, closing;
bool vacant; /* It has read that the key has no attempt. */
bool voidRefused, voidRefunded; /* The voids of attempt 0 that are in flight. */

#ifdef UNTIMED
#define TOO_OLD false
#define REPEATED (!filled || slot[0] || slot[1] || slot[2])
#else
#ifdef NO_FLOOR
#define TOO_OLD false
#else
#define TOO_OLD old
#endif
#define REPEATED true
#endif
#ifdef VOID_BELOW_FLOOR
#define VOID_TOO_OLD false
#else
#define VOID_TOO_OLD TOO_OLD
#endif

#define LATER(n) (n < 1 && slot[1] || n < 2 && slot[2])
#define EARLIER(n) (n > 0 && slot[0] || n > 1 && slot[1])
#ifdef REFILL_EARLIER
#define FIRST(n) true
#else
#define FIRST(n) (!LATER(n))
#endif
#define IN_TURN(n) (REPEATED && !slot[n] && FIRST(n) && (n == 0 || slot[(n + LAST) % (LAST + 1)] == REFUNDED))
#ifdef FORGET_IN_ANY_ORDER
#define OLDEST(n) true
#else
#define OLDEST(n) (!EARLIER(n))
#endif
#ifdef FORGET_HELD
#define SETTLED(n) slot[n]
#else
#define SETTLED(n) (slot[n] > PREPARED)
#endif
#ifdef LOCK_FOR_OLD_KEYS
#define VACANT true
#else
#define VACANT (!slot[0] && !LATER(0) && !TOO_OLD)
#endif
#if defined(LOCK_AFTER_RESTART)
#define AT_ONCE (!closing)
#elif defined(UNTIMED)
#define AT_ONCE false
#else
#define AT_ONCE (!closing && !restarted)
#endif
#ifdef REFUSE_AFTER_RESTART
#define MAY_REFUSE (!sentLocks)
#else
#define MAY_REFUSE (!sentLocks && !restarted)
#endif

inline tell(what) {
	assert(!answer || answer == what);
	answer = what
}

#define n _pid
active [LAST + 1] proctype attempt() {
end:
	do
	:: d_step { n < LAST && IN_TURN(n) && !TOO_OLD -> slot[n] = PREPARED; filled = true; locked = true }
	:: d_step { n > 0 && IN_TURN(n) && !VOID_TOO_OLD -> slot[n] = VOIDED }
	:: d_step { n == 0 && voidRefused && IN_TURN(n) && !VOID_TOO_OLD -> slot[n] = VOIDED; filled = true; saysRefused = true }
	:: d_step { n == 0 && voidRefunded && IN_TURN(n) && !VOID_TOO_OLD -> slot[n] = VOIDED; filled = true; saysRefused = false }
	:: d_step { slot[n] == PREPARED -> slot[n] = EXECUTED; paid++; assert(paid == 1) }
	:: d_step { slot[n] == PREPARED -> slot[n] = REFUNDED }
	:: d_step { old && SETTLED(n) && OLDEST(n) -> assert(slot[n] != PREPARED); slot[n] = EMPTY }

	/* An answer is read from the latest attempt at hand. With none, it is too_old, which is no answer. */
	:: d_step { !LATER(n) && slot[n] == EXECUTED -> tell(PAID) }
	:: d_step { !LATER(n) && slot[n] == VOIDED -> tell((n == 0 && saysRefused -> REFUSED : CAME_BACK)) }
	:: d_step { !LATER(n) && slot[n] == REFUNDED && TOO_OLD -> tell(CAME_BACK) }
	od
}

active proctype wallet() {
end:
	do
	:: d_step { AT_ONCE && VACANT -> vacant = true }
	:: d_step { vacant -> sentLocks = true; locked = true }
	:: d_step { MAY_REFUSE && !voidRefused -> closing = true; vacant = false; voidRefused = true }
	:: d_step { !voidRefunded -> closing = true; vacant = false; voidRefunded = true }
	:: d_step { filled -> closing = false; vacant = false; sentLocks = false }
	:: d_step { restarted = true; closing = false; vacant = false; sentLocks = false }
	:: d_step { !old -> old = true }
	:: assert(answer != REFUSED || !locked)
	od
}
