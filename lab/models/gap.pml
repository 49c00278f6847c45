/*
 * The steps from an outgoing escrow's execution to the claim of the incoming one, against protocol.SafeGap and protocol.PairGap.
 *
 * Each step takes its longest, since none gains the adversary anything by being quick. Each ledger loses its leader once,
 * and one of the connector's nodes fails once, at any ticks and in any order, before or after the execution.
 */
#ifndef MESSAGE
#define MESSAGE 1
#endif
#ifndef COMMIT
#define COMMIT 3
#endif
#ifndef FAILOVER
#define FAILOVER 6
#endif
#ifndef DOWNTIME
#define DOWNTIME 4
#endif
#ifndef NODES
#define NODES 1
#endif
#ifndef SHORT_BY
#define SHORT_BY 0
#endif
/* A waiting node puts off its claim by DEFER, if the execution was stamped SPARE before the outgoing escrow's last instant. */
#ifndef DEFER
#define DEFER 0
#define SPARE 0
#endif
#define HANDSHAKE (4 * MESSAGE)

/* A reading of executions is a round trip. It would take a commit more if the leader first proved that it still leads. */
#ifdef BARRIER
#define READ (2 * MESSAGE + COMMIT)
#else
#define READ (2 * MESSAGE)
#endif

/* A lone replica leads as it starts, and cannot dial a standby. A dial that it refused is followed by a pause, which is half the usual downtime, a new link and a greeting. */
#ifdef LONE
#define FIND_LEADER (MESSAGE + DOWNTIME / 2 + HANDSHAKE + 2 * MESSAGE)
#else
#define FIND_LEADER (HANDSHAKE + MESSAGE)
#endif

/* The sums, less the two skews, which only move the expiries. */
#define PAIR_GAP (3 * COMMIT + 2 * FAILOVER + 15 * MESSAGE)
#ifdef STANDBY_CLAIMS
#define GAP (PAIR_GAP - SHORT_BY)
#else
#define GAP (PAIR_GAP + DOWNTIME + 9 * MESSAGE - SHORT_BY)
#endif

#define IN 0
#define OUT 1
#define LATER(a, b) ((a) > (b) -> (a) : (b))
#define TICK(t) t = t - (t > 0)

bool stamped, executed, claimed; /* The outgoing escrow's execution, and its commit; the commit of a claim. */
short age = -SPARE;              /* Since the outgoing escrow's last instant. It stands still until that stamp. */
byte deferring = DEFER;
byte committing;
byte electing[2];
bool failed[2], crashed, tookOver;

/* Each is the ticks until something is so. */
typedef Node {
	byte apart[2]; /* It knows a ledger's leader, and has a link with it. */
	byte learning; /* It has the signature, if the execution has committed by then. */
	byte claiming; /* Its claim has committed. Zero if none is on its way. */
	bool knows, dead
};
Node node[NODES];

inline restart(n, downtime) {
	node[n].knows = false;
	if :: node[n].claiming > COMMIT -> node[n].claiming = 0 :: else fi; /* One that has yet to arrive is lost. */
	for (l : IN .. OUT) { node[n].apart[l] = LATER(node[n].apart[l], downtime + HANDSHAKE + 2 * MESSAGE) }
	node[n].learning = READ
}

inline failOver(at) {
	failed[at] = true; electing[at] = FAILOVER;
	for (n : 0 .. NODES - 1) {
		node[n].apart[at] = LATER(node[n].apart[at], FAILOVER + FIND_LEADER);
		if :: at == IN -> node[n].claiming = 0 :: else -> node[n].learning = READ fi
	}
	if :: at == OUT && stamped && !executed -> committing = FAILOVER :: else fi /* Its successor commits it. */
}

/* What falls due at a tick happens after that tick's faults. */
inline arrive() {
	if
	:: stamped && !executed && committing == 0 -> executed = true;
		for (n : 0 .. NODES - 1) { node[n].learning = LATER(node[n].learning, MESSAGE) }
	:: else
	fi;
	for (n : 0 .. NODES - 1) {
		node[n].knows = node[n].knows || executed && !node[n].dead && node[n].apart[OUT] == 0 && node[n].learning == 0;
		claimed = claimed || node[n].claiming == 1;
		if :: node[n].knows && !node[n].claiming && (n == 0 || deferring == 0) && node[n].apart[IN] == 0 -> node[n].claiming = 1 + MESSAGE + COMMIT :: else fi
	}
}

active proctype world() {
	byte n, l;
end:
	do
	:: d_step { !stamped && !electing[OUT] -> stamped = true; committing = COMMIT }
	:: d_step { !claimed && !failed[IN] -> failOver(IN); n = 0 }
	:: d_step { !claimed && !failed[OUT] -> failOver(OUT); n = 0 }
	:: d_step { !claimed && !crashed -> crashed = true; restart(0, DOWNTIME); node[0].dead = NODES > 1; l = 0 }
#ifdef TAKEOVER_STOPS_CLAIMS
	:: d_step { !claimed && crashed && !tookOver -> tookOver = true; restart(1, 0); l = 0 }
#endif
	:: d_step { !claimed -> arrive();
		assert(claimed || age < GAP); /* Promise 2. */
		age = age + stamped; TICK(committing); TICK(electing[IN]); TICK(electing[OUT]);
		if :: node[NODES - 1].knows -> TICK(deferring) :: else fi;
		for (n : 0 .. NODES - 1) {
			if :: node[n].apart[OUT] == 0 -> TICK(node[n].learning) :: else fi;
			TICK(node[n].apart[IN]); TICK(node[n].apart[OUT]); TICK(node[n].claiming)
		}
		n = 0 }
	od
}
