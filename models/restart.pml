/*
 * Raft, with replicas that come back with an old or empty disk.
 *
 * Each leader writes one entry, so a log is the set of its entries' terms, and
 * of two logs the greater number is the better by Raft's rule. Appends and
 * requests for votes stay in flight for ever, even once their author has lost
 * its disk, and a leader never forgets an acknowledgement.
 */
#ifndef N
#define N 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef RESTARTS
#define RESTARTS 2 /* Of one replica with any disk, or of all at once. */
#endif
#ifndef SHAKY
#define SHAKY N /* How many of the replicas ever restart alone. */
#endif
#ifndef ANSWERS
#define ANSWERS (N - 1)
#endif
#ifndef ROUNDS
#define ROUNDS 1
#endif

#define HAS(set, j) (set >> j & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define MAJORITY(set) (2 * SIZE(set) > N)
#define MAX(a, b) (a > b -> a : b)
#define UPTO(l, t) (l & (2 << t) - 1)
#define CONTAINS(l, prefix) ((l & prefix) == prefix)

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define STARTING 3
byte role[N], term[N], log[N];
bool voted[N];

/* In flight. */
byte stood[N], claimed[N], votes[N]; /* The latest candidacy: its term, its log, its voters. */
byte written[TERMS + 1];             /* The log of each term's leader. */
byte acks[TERMS + 1];                /* Who has told that leader that they hold it. */

/* What a starting replica has learnt. */
byte round[N], heard[N], best[N];

byte elected, committed; /* The terms that had a leader, and the longest log confirmed to a client. */
byte lost, restarts;
bool calm; /* The faults have stopped, and so has Raft: recovery must need no leader. */

inline become(r, next) {
	acks[term[r]] = (role[r] == LEADER -> 0 : acks[term[r]]); role[r] = next
}

inline endCandidacy() { stood[r] = 0; claimed[r] = 0; votes[r] = 0 }

inline adopt(t) {
	if
	:: t > term[r] ->
		become(r, (role[r] == STARTING -> STARTING : FOLLOWER)); term[r] = t; voted[r] = false;
		if :: t > stood[r] -> endCandidacy() :: else fi
	:: else
	fi
}

inline forget(r) { round[r] = 0; heard[r] = 0; best[r] = 0 }

hidden byte j;
inline restart(r) {
	become(r, STARTING); voted[r] = false; forget(r);
	/* Whoever finds this replica changed between two rounds begins again. */
	for (j : 0 .. N - 1) {
		if
		:: ROUNDS > 1 && (round[j] == 0) == HAS(heard[j], r) -> forget(j)
		:: else
		fi
	};
	skip
}

#define BEGUN (term[0] || restarts) /* The replicas are alike, so replica 0 stands first. */
#define MAY_RESTART (!calm && BEGUN && restarts < RESTARTS)
#define RUNNING (!calm && role[r] != STARTING)
#define EACH_PEER(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4)
#define PEER(p) (p < N && p != r)

#ifdef VOTE_WHILE_STARTING
#define MAY_VOTE (!calm)
#else
#define MAY_VOTE RUNNING
#endif
inline vote(p) {
	d_step { MAY_VOTE && PEER(p) && claimed[p] >= log[r] && (stood[p] > term[r] || stood[p] == term[r] && !voted[r]) ->
		adopt(stood[p]); voted[r] = true; votes[p] = votes[p] | 1 << r }
}

/* An append brings the leader's log as far as one of its entries. */
inline append(t, upTo) {
	d_step { RUNNING && t <= TERMS && t >= term[r] && role[r] + term[r] * 4 != LEADER + t * 4 && HAS(written[t], upTo) ->
		adopt(t); role[r] = FOLLOWER;
		log[r] = (CONTAINS(log[r], UPTO(written[t], upTo)) -> log[r] : UPTO(written[t], upTo));
		acks[t] = acks[t] | (t == upTo && acks[t]) << r }
}

#ifdef SILENT_WHILE_STARTING
#define ANSWERING(p) (role[p] != STARTING)
#else
#define ANSWERING(p) true
#endif
inline ask(p) {
	d_step { role[r] == STARTING && PEER(p) && !HAS(heard[r], p) && ANSWERING(p) ->
		heard[r] = heard[r] | 1 << p;
#ifndef ANSWER_BEFORE_SYNC
		log[p] = (role[p] == LEADER -> MAX(log[p], written[term[p]]) : log[p]);
#endif
		if
		:: round[r] + 1 < ROUNDS && SIZE(heard[r]) == ANSWERS -> round[r]++; heard[r] = 0
		:: round[r] + 1 == ROUNDS -> best[r] = MAX(best[r], log[p]);
#ifndef KEEP_OWN_TERM
			adopt(term[p])
#endif
		:: else
		fi }
}

/* A copy may stop at any entry. */
#if defined(NO_COPY)
#define WORTH_COPYING(p) false
#elif defined(COPY_WORSE)
#define WORTH_COPYING(p) (log[p] != log[r] && best[r] > log[r])
#else
#define WORTH_COPYING(p) (log[p] > log[r] && best[r] > log[r])
#endif
inline copy(p, upTo) {
	d_step { role[r] == STARTING && PEER(p) && WORTH_COPYING(p) && HAS(log[p], upTo) && !CONTAINS(log[r], UPTO(log[p], upTo)) ->
		adopt(term[p]); log[r] = UPTO(log[p], upTo) }
}
#define COPY(p) copy(p, 1) :: copy(p, 2) :: copy(p, 3)

/* An old disk may hold any log that a leader wrote in the replica's past. */
inline lose(t) {
	d_step { MAY_RESTART && r < SHAKY && !MAJORITY((lost | 1 << r)) && t <= term[r] && (t == 0 || written[t]) ->
		restart(r); restarts++; lost = lost | 1 << r; term[r] = t; log[r] = written[t] }
}

#define HOLDS(p) (p < N && log[p % N] >= best[r])
active [N] proctype replica() {
	byte r = _pid;
end:
	do
	:: d_step { RUNNING && role[r] != LEADER && term[r] < TERMS && (BEGUN || r == 0) ->
		term[r]++; role[r] = CANDIDATE; voted[r] = true;
		/* Votes for a forgotten candidacy in the same term still count. */
		claimed[r] = (stood[r] == term[r] -> MAX(claimed[r], log[r]) : log[r]);
		votes[r] = (stood[r] == term[r] -> votes[r] : 1 << r); stood[r] = term[r] }
	EACH_PEER(vote)
	:: d_step { RUNNING && role[r] == CANDIDATE && MAJORITY(votes[r]) ->
		assert(!HAS(elected, term[r]));
		assert(CONTAINS(log[r], committed) || committed >> term[r]);
		elected = elected | 1 << term[r]; role[r] = LEADER; acks[term[r]] = 1 << r; endCandidacy() }

	/* The leader sends its entry first, and syncs it later. */
	:: d_step { RUNNING && role[r] == LEADER && !written[term[r]] -> written[term[r]] = log[r] | 1 << term[r] }
	:: d_step { RUNNING && role[r] == LEADER && written[term[r]] > log[r] -> log[r] = written[term[r]] }
	:: append(1, 1) :: append(2, 1) :: append(2, 2) :: append(3, 1) :: append(3, 2) :: append(3, 3)
#ifdef COMMIT_BEFORE_SYNC
#define SYNCED true
#else
#define SYNCED (log[r] == written[term[r]])
#endif
	:: d_step { RUNNING && role[r] == LEADER && SYNCED && MAJORITY(acks[term[r]]) ->
		assert(CONTAINS(written[term[r]], committed) || CONTAINS(committed, written[term[r]]));
		committed = committed | written[term[r]] }

	:: lose(0) :: lose(1) :: lose(2) :: lose(3)
	:: d_step { MAY_RESTART && r < SHAKY -> restarts++; restart(r) }

	EACH_PEER(ask)
	EACH_PEER(COPY)
#ifndef ASK_ONCE
	:: d_step { role[r] == STARTING && !(HOLDS(0) || HOLDS(1) || HOLDS(2) || HOLDS(3) || HOLDS(4)) -> forget(r) }
#endif
	:: d_step { role[r] == STARTING && round[r] + 1 == ROUNDS && SIZE(heard[r]) >= ANSWERS && log[r] >= best[r] ->
		role[r] = FOLLOWER; voted[r] = true; lost = lost & ~(1 << r); forget(r) }
	od
}

hidden byte k;
active proctype adversary() {
end:
	do
	:: d_step { MAY_RESTART -> restarts++; for (k : 0 .. N - 1) { restart(k) }; skip }
	:: d_step { restarts -> calm = true; elected = 0; committed = 0; lost = 0; restarts = 0;
		for (k : 0 .. N - 1) { stood[k] = 0; claimed[k] = 0; votes[k] = 0 };
		for (k : 1 .. TERMS) { written[k] = 0; acks[k] = 0 }; skip }; break
	od;
	timeout -> d_step { for (k : 0 .. N - 1) { assert(role[k] != STARTING) }; skip }
}
