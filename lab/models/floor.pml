/*
 * One key on a ledger whose floor follows its marks. Any command may come again at any time, and time may leap.
 *
 * The key's time is any, or none. With TRAIL it is a connector's slot, which has one attempt and an expiry in place of a digest.
 * Commands see only what is above the floor. The archive has the rest, and to be refused by it is no answer.
 */
#define EMPTY 0
#define PREPARED 1
#define EXECUTED 2
#define REFUNDED 3
#define VOIDED 4
#define END 7
#define LEAD 2
#ifdef TRAIL
#define LAST 0
#else
#define LAST 2
#endif

byte slot[LAST + 1], at[LAST + 1]; /* Each attempt's latest record, wherever that is, and its cursor. */
bool verified[LAST + 1];           /* A Void with the leader's word is in flight. */
byte now = 1, until, cursor, time; /* The last is the key's, or the expiry. */
byte markCursor, markTime, floorCursor, floorTime;
byte digest; /* The cursor of the last record that left one. */
byte paid, answer;

#define AT_HAND(n) (slot[n] == PREPARED || slot[n] && at[n] > floorCursor)
#define BEFORE(n) ((n + LAST) % (LAST + 1))
#define PASSED (time && time <= floorTime)
#define NEAR (time <= now + LEAD)

#ifdef FLOOR_DOES_NOT_WAIT
#define OUTLAST false
#else
#define OUTLAST NEAR
#endif
#if defined(TRAIL)
#define LASTS false
#elif defined(NO_DIGEST_IF_DATED)
#define LASTS (!time)
#else
#define LASTS (!time || !NEAR)
#endif
#if !defined(TRAIL)
#define MAY_PREPARE(n) (n < LAST && OPEN(n))
#elif defined(ANY_EXPIRY)
#define MAY_PREPARE(n) (now < time)
#else
#define MAY_PREPARE(n) (now < time && NEAR)
#endif
#ifdef VOID_WITHOUT_DEADLINE
#define OPEN(n) true
#else
#define OPEN(n) (n == 0 -> !PASSED && !digest : AT_HAND(BEFORE(n)) && slot[BEFORE(n)] == REFUNDED)
#endif
/* The floor does not wait for a Void whose expiry is far. Its connector may void the slot again, but no Prepare of its is in flight for a whole horizon. */
#ifdef TRAIL
#define SENT (slot[0] != VOIDED || voidedNear)
#define UNUSED(n) (!slot[n] || slot[n] == VOIDED && !voidedNear)
#else
#define SENT true
#define UNUSED(n) (!slot[n])
#endif
bool voidedNear;

/* What a search finds. */
#if defined(SEARCH_ENDS_AT_DIGEST)
#define FOUND(n) (AT_HAND(n) || slot[n] && (!digest || at[n] <= digest))
#elif defined(MISSING_IS_EMPTY)
#define FOUND(n) AT_HAND(n)
#else
#define FOUND(n) slot[n]
#endif
#define LATEST(n) (FOUND(n) && (n == LAST || !FOUND(LAST) && (n == LAST / 2 || !FOUND(LAST / 2))))

inline change(state) {
	cursor++;
	slot[n] = state;
	at[n] = cursor;
	until = (OUTLAST && time > until -> time : until);
	digest = (state != PREPARED && LASTS -> cursor : digest)
}

inline tell(what) {
	assert(!answer || answer == what);
	assert((what == EXECUTED) == (paid == 1));
	answer = what
}

proctype attempt(byte n) {
end:
	do
	:: d_step { !AT_HAND(n) && MAY_PREPARE(n) && SENT -> assert(!slot[n]); change(PREPARED) }
	:: d_step { !AT_HAND(n) && OPEN(n) -> assert(UNUSED(n)); voidedNear = NEAR; change(VOIDED) }
	:: d_step { slot[n] == PREPARED -> paid++; assert(paid == 1 && !answer); change(EXECUTED) }
	:: d_step { slot[n] == PREPARED -> change(REFUNDED) }

	/* The leader asks its archive only for a Void that the book would refuse. */
	:: d_step { !AT_HAND(n) && !OPEN(n) && (n == 0 -> !FOUND(0) && !digest : LATEST(BEFORE(n)) && slot[BEFORE(n)] == REFUNDED) -> verified[n] = true }
	:: d_step { verified[n] && !AT_HAND(n) -> assert(UNUSED(n)); verified[n] = false; change(VOIDED) }

	:: d_step { LATEST(n) && (slot[n] == EXECUTED || slot[n] == VOIDED) -> tell(slot[n]) }
	od
}

init {
	byte i;
	atomic {
#ifdef TRAIL
		select(time : 1 .. END);
#else
		select(time : 0 .. END);
#endif
		for (i : 0 .. LAST) { run attempt(i) }
	}
end:
	do
	:: d_step { now < END -> now++ }
	:: d_step { !markTime -> markCursor = cursor; markTime = (until > now -> until : now) }
	:: d_step { markTime && markTime < now -> floorCursor = markCursor; floorTime = markTime; markTime = 0 }
	od
}
