/*
 * Universal mode: one honest connector between two ledgers, in ticks of true time.
 *
 * Everything may happen early, and time cannot pass while anything is overdue.
 * Each ledger loses its leader once, the connector crashes once and forgets
 * everything, and each clock may be wrong either way at every reading.
 */

/* What the world does, at worst. */
#define MESSAGE 1
#define QUEUE 1     /* From a command's arrival to its stamp in the log, */
#define REPLICATE 2 /* and from there to its commit. */
#define ELECTION 2
#define SKEW 1
#define OUTAGE 2 /* From the connector's crash until it runs again. */

/*
 * What is published. A failover lasts until clients are served: a message dies
 * with the old leader, and the new one commits an entry, says that it leads, and
 * is asked again. Downtime likewise includes a lost message and three round
 * trips: to find the leaders, to watch, and to read the outgoing slot.
 * Real ledgers publish neither with its messages. protocol.SafeGap adds them,
 * and also the handshakes that this model leaves out. gap.pml has those.
 */
#ifndef COMMIT
#define COMMIT (QUEUE + REPLICATE)
#endif
#ifndef FAILOVER
#define FAILOVER (ELECTION + REPLICATE + 3 * MESSAGE)
#endif
#ifndef DOWNTIME
#define DOWNTIME (OUTAGE + 7 * MESSAGE)
#endif
#ifndef CLOCK
#define CLOCK SKEW
#endif
#ifndef SHORT_BY
#define SHORT_BY 0
#endif
#define WORST (MESSAGE + COMMIT + FAILOVER + CLOCK)
#define GAP (WORST + DOWNTIME + WORST - SHORT_BY)

#define IN 0
#define OUT 1
#define EXPIRY(l) (8 + (l == IN) * GAP)
#define MAY_BE_BEFORE(t) (now < t + SKEW)
#define MAY_BE_AFTER(t) (now + SKEW >= t)
byte now;

#define EMPTY 0
#define PREPARED 1
#define EXECUTED 2
#define REFUNDED 3
#define VOIDED 4
byte stamped[2] = { PREPARED, EMPTY };   /* Each escrow in the leader's log, */
byte committed[2] = { PREPARED, EMPTY }; /* and as committed. */
byte stall[2];                           /* Ticks until the connector and the ledger can talk again. */
bool failed[2], crashed;

byte heard;                /* What the connector knows of its outgoing slot. */
bool preparing, voiding;   /* These stay in flight for ever, even after a crash. */
byte sent, queued;         /* A claim (EXECUTED) or hand-back (REFUNDED) on its way in. */

/* The ages of what is under way. */
byte commitAge[2], newsAge, sentAge, queueAge;
#define COMMITTING(l) (stamped[l] != committed[l])
#define NEWS (heard != committed[OUT] && !stall[OUT])
#define SENDING (sent && !queued && !stall[IN] && stamped[IN] == PREPARED)
#define OVERDUE (commitAge[IN] == REPLICATE || commitAge[OUT] == REPLICATE || \
	newsAge == MESSAGE || sentAge == MESSAGE || queueAge == QUEUE)

inline stamp(l, state) { stamped[l] = state; commitAge[l] = 0 }

active proctype time() {
end:
	do
	:: d_step { now < EXPIRY(IN) && !OVERDUE -> now++;
		commitAge[IN] = commitAge[IN] + COMMITTING(IN); commitAge[OUT] = commitAge[OUT] + COMMITTING(OUT);
		newsAge = newsAge + NEWS; sentAge = sentAge + SENDING; queueAge = queueAge + (queued > 0);
		stall[IN] = stall[IN] - (stall[IN] > 0); stall[OUT] = stall[OUT] - (stall[OUT] > 0) }
	od
}

inline commit(state) {
	committed[l] = state; stamp(l, state);
	assert(!(committed[OUT] == EXECUTED && committed[IN] == REFUNDED)) /* Promise 2. */
}

/* What was stamped and not committed may be kept or lost. */
inline failOver(state) {
	failed[l] = true; stall[l] = stall[l] + ELECTION + REPLICATE + 2 * MESSAGE; commit(state);
	if :: l == IN -> queued = 0; queueAge = 0; sentAge = 0 :: else -> newsAge = 0 fi
}

active [2] proctype ledger() {
	bit l = _pid - 1;
end:
	do
	:: d_step { COMMITTING(l) -> commit(stamped[l]) }
	:: d_step { stamped[l] == PREPARED && MAY_BE_AFTER(EXPIRY(l)) -> stamp(l, REFUNDED) }
	:: d_step { !failed[l] -> failOver(stamped[l]) }
	:: d_step { !failed[l] -> failOver(committed[l]) }

	:: d_step { l == OUT && stamped[l] == EMPTY && preparing && MAY_BE_BEFORE(EXPIRY(l)) -> stamp(l, PREPARED) }
	:: d_step { l == OUT && stamped[l] == EMPTY && voiding -> stamp(l, VOIDED) }
	/* The next payee claims at any moment up to the last, or hands back. */
	:: d_step { l == OUT && stamped[l] == PREPARED && MAY_BE_BEFORE(EXPIRY(l)) -> stamp(l, EXECUTED) }
	:: d_step { l == OUT && stamped[l] == PREPARED -> stamp(l, REFUNDED) }

	:: d_step { l == IN && SENDING -> queued = sent; sentAge = 0 }
	:: d_step { l == IN && queued ->
		if :: stamped[l] == PREPARED -> stamp(l, queued) :: else fi;
		queued = 0; queueAge = 0 }
	od
}

#if defined(HAND_BACK_UNVOIDED)
#define CLOSED (heard >= REFUNDED || heard == EMPTY && crashed)
#elif defined(HAND_BACK_BY_CLOCK)
#define CLOSED (heard >= REFUNDED || heard == PREPARED && now >= EXPIRY(OUT) + SKEW)
#else
#define CLOSED (heard >= REFUNDED)
#endif

active proctype connector() {
end:
	do
	:: d_step { heard == EMPTY && !preparing -> preparing = true }
	:: d_step { heard == EMPTY && !voiding -> voiding = true }
	:: d_step { NEWS -> heard = committed[OUT]; newsAge = 0; sent = (heard == EXECUTED -> EXECUTED : sent) }
	:: d_step { !sent && !stall[OUT] && !NEWS && CLOSED -> sent = REFUNDED }
	:: d_step { !crashed -> crashed = true; heard = EMPTY; sent = 0; newsAge = 0; sentAge = 0;
		stall[OUT] = stall[OUT] + OUTAGE + 5 * MESSAGE }
	od
}
