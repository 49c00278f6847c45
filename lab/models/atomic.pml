/*
 * Atomic mode: a sender, two connectors and a receiver on three ledgers, and four
 * notaries. One connector cheats and one notary lies. The sender and the honest
 * connector may forget everything at any time, so they may repeat any command,
 * and a command stays in flight for ever.
 */
#ifndef CHEAT
#define CHEAT 1 /* The hop that the cheating connector pays: 1 or 2. */
#endif
#define HONEST (3 - CHEAT)
#define LAST 2
#define F 1
#ifndef VERDICT_AT
#define VERDICT_AT (F + 1)
#endif
#ifndef QUORUM
#define QUORUM (2 * F + 1)
#endif

/* The ledgers. */
#define EMPTY 0
#define PREPARED 1
#define EXECUTED 2
#define REFUNDED 3
#define VOIDED 4
byte slot[3];
bool sent[3];  /* A Prepare for the slot is in flight. */
bool forged;   /* The cheat's escrow has terms of its own, which it can settle as it likes. */
bool retried;  /* The sender's second attempt is prepared, so a cheating receiver can execute it. */
byte forwards; /* How many escrows the honest connector has paid into. */
#define GENUINE(hop) (hop != CHEAT || !forged)
#define HELD(hop) (slot[hop] == PREPARED && GENUINE(hop))
#define ENDED(hop, state) (slot[hop] == state && GENUINE(hop))
#define ANY(state) (ENDED(0, state) || ENDED(1, state) || ENDED(2, state))

/* The deadline has passed on none of the honest clocks, on some, or on all. */
#define EARLY 0
#define AROUND 1
#define LATE 2
byte now;

/* The committee. Its honest members are alike, so they are only counted. */
#define YES 1
#define NO 2
bool accepted, declined, asked;
byte observed[3], counted[3], verdict, signers;
byte liarSaid;
bool allInTime, noneInTime; /* How the receiver's signature reached the honest members. */
#define UNDECIDED (observed[YES] + observed[NO] < 3)
#define COUNT(v) (counted[v] + (liarSaid == v))

/* The liar signs anything, but an execute verdict must hold the receiver's signature. */
bool calm; /* The cheat and the liar have fallen silent, and nobody else does more than they must. */
#define LIE(v) (!calm && (v == NO || accepted))
#ifdef OBSERVATIONS_CERTIFY
#define CERTIFIED(v) (observed[v] + LIE(v) > F)
#else
#define CERTIFIED(v) (signers * (verdict == v) + LIE(v) >= QUORUM || observed[v] + LIE(v) == 4)
#endif

active [3] proctype ledger() {
	byte hop = _pid;
end:
	do
	/* One prepared after the verdict just gets the verdict. */
	:: d_step { !calm && sent[hop] && slot[hop] == EMPTY -> slot[hop] = PREPARED; forwards = forwards + (hop == HONEST) }
#ifdef NO_SLOTS
	:: d_step { !calm && sent[hop] && hop == HONEST && forwards == 1 -> forwards++ }
#endif
	:: d_step { !calm && slot[hop] == EMPTY -> slot[hop] = VOIDED }
	:: d_step { HELD(hop) && CERTIFIED(YES) -> slot[hop] = EXECUTED }
	:: d_step { HELD(hop) && CERTIFIED(NO) -> slot[hop] = REFUNDED }
#ifndef LEDGERS_NEVER_ASK
	:: d_step { HELD(hop) && now != EARLY && !asked -> asked = true }
#endif
#ifdef EXPIRY
	:: d_step { HELD(hop) && now == LATE -> slot[hop] = REFUNDED }
#endif
#ifdef HAND_BACK
	:: d_step { HELD(hop) && hop == CHEAT - 1 -> slot[hop] = REFUNDED }
#endif
	od
}

inline tally() {
	verdict = (COUNT(YES) >= VERDICT_AT -> YES : (COUNT(NO) >= VERDICT_AT -> NO : 0));
	assert(!(verdict == NO && allInTime) && !(verdict == YES && noneInTime)) /* Promise 4. */
}

active proctype committee() {
end:
	do
	:: d_step { !calm && UNDECIDED && accepted && now != LATE -> observed[YES]++; allInTime = (observed[YES] == 3) }
	:: d_step { UNDECIDED && (declined && !calm || asked && now != EARLY) -> observed[NO]++ }
	:: d_step { !verdict && counted[YES] < observed[YES] -> counted[YES]++; tally() }
	:: d_step { !verdict && counted[NO] < observed[NO] -> counted[NO]++; tally() }
	:: d_step { !verdict && !liarSaid && LIE(YES) -> liarSaid = YES; tally() }
	:: d_step { !verdict && !liarSaid && LIE(NO) -> liarSaid = NO; tally() }
	:: d_step { verdict && signers < 3 -> signers++ }
	:: d_step { now != LATE -> now++; noneInTime = (now == LATE && !observed[YES]) }
	od
}

#if defined(FORWARD_UNSEEN)
#define MAY_FORWARD true
#elif defined(TERMS_UNCHECKED)
#define MAY_FORWARD (slot[HONEST - 1] == PREPARED)
#else
#define MAY_FORWARD HELD(HONEST - 1)
#endif
#ifdef SIGN_UNSEEN
#define MAY_ACCEPT true
#else
#define MAY_ACCEPT HELD(LAST)
#endif
#ifdef RETRY_WITHOUT_VOID
#define MAY_RETRY (slot[0] == REFUNDED || slot[0] == VOIDED || slot[0] == EMPTY)
#else
#define MAY_RETRY (slot[0] == REFUNDED || slot[0] == VOIDED) /* The sender's ledger checks this. */
#endif

active proctype parties() {
	do
	:: d_step { !sent[0] -> sent[0] = true }
	:: d_step { !retried && MAY_RETRY -> retried = true }
	:: d_step { !sent[HONEST] && MAY_FORWARD -> sent[HONEST] = true }
	:: d_step { !accepted && MAY_ACCEPT -> accepted = true }
	:: d_step { !declined -> declined = true }
	:: d_step { !sent[CHEAT] -> sent[CHEAT] = true }
	:: d_step { !sent[CHEAT] -> sent[CHEAT] = true; forged = true }
	:: d_step { forged && slot[CHEAT] == PREPARED -> slot[CHEAT] = REFUNDED }
	:: calm = true; break
	od;
	timeout -> d_step {
		assert(!HELD(0) && !HELD(1) && !HELD(2));                     /* Promise 6: nothing is stranded. */
		assert(!(ANY(EXECUTED) && ANY(REFUNDED)));                    /* Promise 1: no mix. */
		assert(!ENDED(HONEST, EXECUTED) || ENDED(HONEST - 1, EXECUTED)); /* Promise 2: the honest connector is paid, */
		assert(forwards <= 1);                                        /* and pays once. */
		assert(!CERTIFIED(YES) || ENDED(LAST, EXECUTED));             /* Promise 4: a receipt means paid, */
		assert(!ENDED(LAST, EXECUTED) || CERTIFIED(YES));             /* and paid means a receipt. */
		assert(!ENDED(0, EXECUTED) || ENDED(LAST, EXECUTED));         /* Promise 5: never half done, */
		assert(!(ENDED(0, EXECUTED) && retried))                      /* nor charged twice. */
	}
}
