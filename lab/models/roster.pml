/*
 * The restart rule, when replicas come and go, and a silent one can be demoted so that a survey skips it.
 *
 * A record in the log names the members, and those of them whose votes and acknowledgements are not counted.
 * Raft's quorum is a majority of all the members. restart.pml has the races
 * within an election, an append and a copy, so here each of those is one step.
 *
 * Entries are numbered as they are written, and a log is the set of its entries.
 * A later term's entries have higher numbers, so the greater log is the better.
 */
#ifndef N
#define N 3
#endif
#ifndef ENTRIES
#define ENTRIES 4 /* At most 7. Each is a record, or begins a term. */
#endif
#ifndef TERMS
#define TERMS 2 /* After the first. */
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef QUIET
#define QUIET 1 /* Only the last so many replicas are ever demoted. */
#endif
#ifndef DEMOTABLE
#define DEMOTABLE (ALL >> N - QUIET << N - QUIET)
#endif
#ifndef SHAKY
#define SHAKY N /* Only the first so many restart. */
#endif

/* A ledger begins with the members FIRST. A leader may change them to THEN or FINALLY, as often as it likes. Each is a set of bits. */
#ifndef FIRST
#define FIRST ALL
#endif
#ifndef THEN
#define THEN FIRST
#endif
#ifndef FINALLY
#define FINALLY THEN
#endif

/* With TWIN or CLONE, replica 0 may be started elsewhere, and its old process goes on as process N. */
#if defined(TWIN) || defined(CLONE)
#define P (N + 1)
#else
#define P N
#endif
#define NAME(p) (p % N)

#define ALL ((1 << N) - 1)
#define HAS(set, j) (set >> j & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define MOST(set, all) (2 * SIZE(((set) & all)) > SIZE(all))
#define MAX(a, b) (a > b -> a : b)
#define UPTO(l, e) (l & (2 << e) - 1)
#define CONTAINS(l, prefix) ((l & prefix) == prefix)
#define LAST(l) ((l) > 127 -> 7 : ((l) > 63 -> 6 : ((l) > 31 -> 5 : ((l) > 15 -> 4 : ((l) > 7 -> 3 : ((l) > 3 -> 2 : ((l) > 1 -> 1 : 0)))))))

#define FOLLOWER 0
#define LEADER 1
#define STARTING 2
bool twin; /* Process N is running. */
byte role[P] = { LEADER, FOLLOWER }; /* The replicas are alike, so replica 0 leads first. */
byte log[P];
byte term[P];    /* A term is named by its first entry. */
byte settled[P]; /* The last record that it knows to be committed, or zero. */
byte backers[P]; /* Who has acknowledged the whole of this leader's log. */
byte fences;     /* The processes that know of the twin's successor, */
byte since[P];   /* and the first entry that was written after each learnt of it. */

byte written, records, away[8]; /* How many entries there are, which are records, and whom each leaves out. */
byte members[8] = FIRST; /* Of each record. */
byte committed;
byte newest; /* The latest term. What a deposed leader writes is left out, to keep the numbers in order. */

byte heard[P], best[P], pending[P]; /* Who has answered a survey, their best log, and the records that they have yet to see committed. */
byte known[P]; /* The last record that any answer shows to be committed. */
byte twins;    /* The surveys that the twin has answered. */
byte lost, restarts, terms;
bool moved;

/*
 * With RECALL, a demotion has a ticket, and outside registrars keep which tickets have been recalled.
 * They are one variable here, since any two of their quorums share a sound member.
 */
#ifdef RECALL
byte ticket[8];   /* Of each record. */
byte recalled[8]; /* By ticket: the voters that the ledger goes on without. */
byte succeeded;   /* The tickets about which the twin's successor has asked. */
byte without[P];  /* That set, once the registrars have granted it to this process. It then counts the demoted. */
byte clean[P];    /* The ticket that a survey has found to be unrecalled. */
byte spared[P];   /* The voters that an answer to a survey goes on without, */
byte sparedBy[P]; /* and under which ticket. */
#define OVERRULES(p) without[p]
#else
#define OVERRULES(p) false
#endif

#define PENDING(p) (log[p] & records & ~((2 << settled[p]) - 1))

/* A demotion is obeyed once it is appended, and a promotion once it is committed. */
#if defined(OBEY_DEMOTION_LATE)
#define UNCOUNTED(p) away[settled[p]]
#elif defined(OBEY_PROMOTION_EARLY)
#define UNCOUNTED(p) away[LAST(log[p] & records)]
#else
#define UNCOUNTED(p) (OVERRULES(p) -> 0 : (away[settled[p]] | away[LAST(PENDING(p))]))
#endif

/* While a record is pending, an election or a commit needs a majority of the members before it, and of those after it. */
#ifdef FORGET_OLD_MEMBERS
#define OLD(p) NEW(p)
#else
#define OLD(p) members[settled[p]]
#endif
#ifdef IGNORE_NEW_MEMBERS
#define NEW(p) OLD(p)
#else
#define NEW(p) members[MAX(settled[p], LAST(log[p] & records))]
#endif

#ifdef QUORUM_OF_VOTERS
#define QUORUM(set) (2 * SIZE((set & ~out)) > N - SIZE(out))
#else
#define QUORUM(set) (MOST(set & ~out, before) && MOST(set & ~out, after))
#endif

#define UP(p) (p < N || twin)
#define RUNNING(p) (UP(p) && role[p] != STARTING)
#define LINKED(p, q) (NAME(p) != NAME(q) && !(p == N && HAS(fences, q)) && !(q == N && HAS(fences, p)))

hidden byte i, j, out, skipped, before, after, backing;

inline fence(p, learns) { since[p % P] = (learns && !HAS(fences, p) -> written + 1 : since[p % P]); fences = fences | learns << p }

inline follow(p, t) { role[p] = FOLLOWER; term[p] = t; backers[p] = 0 }

inline write(isRecord, left) {
#ifdef RECALL
	/* A leader draws a new ticket when it demotes, unless it counts the demoted. */
	ticket[written + 1] = (left & ~away[LAST(log[r] & records)] && !without[r] -> written + 1 : ticket[LAST(log[r] & records)]);
#endif
	written++; log[r] = log[r] | 1 << written; backers[r] = 1 << NAME(r);
	records = records | isRecord << written; away[written] = left
}

#define VOTES(p) (p < P && RUNNING(p % P) && LINKED(p, r) && log[r] >= log[p % P])
#ifdef AWAY_MAY_STAND
#define MAY_STAND true
#else
#define MAY_STAND !HAS(UNCOUNTED(r), NAME(r))
#endif
#define COUNTED(p) (VOTES(p) && !HAS(UNCOUNTED(r), NAME(p)))
#define CANDIDATE (written < ENTRIES && RUNNING(r) && MAY_STAND && terms < TERMS)
inline win() { terms++; term[r] = written + 1; newest = term[r]; role[r] = LEADER; write(0, 0) }
#if THEN != FIRST
/* A survey may miss a member that is coming in or going out, so it must not stand. It may have the best log, so others copy that. */
#if defined(OUTGOING_MAY_STAND)
#define MAY_LEAD before
#elif defined(INCOMING_MAY_STAND)
#define MAY_LEAD after
#else
#define MAY_LEAD (before & after)
#endif
inline copy(p) {
	d_step { p < P && UP(r) && role[r] == FOLLOWER && RUNNING(p % P) && LINKED(p, r) && log[p % P] > log[r] &&
		HAS(OLD(p % P), NAME(p)) != HAS(NEW(p % P), NAME(p)) -> log[r] = log[p % P]; term[r] = MAX(term[r], term[p % P]); settled[r] = MAX(settled[r], settled[p % P]); fence(r, HAS(fences, p)) }
}

/* Any process may vote, whether or not it knows that it is a member. */
inline elect(voters) {
	d_step { CANDIDATE && voters < 1 << P && !HAS(voters, r) ->
		before = OLD(r); after = NEW(r); out = UNCOUNTED(r); backing = 1 << NAME(r); j = 0;
		for (i : 0 .. P - 1) { if :: HAS(voters, i) && VOTES(i) -> backing = backing | 1 << NAME(i); j = j | 1 << i :: else fi };
		if
		:: j == voters && HAS(MAY_LEAD, NAME(r)) && CONTAINS((before | after), backing) && QUORUM(backing) ->
			win(); for (i : 0 .. P - 1) { if :: HAS(voters, i) -> follow(i, term[r]) :: else fi }
		:: else
		fi; skip }
}
#define FOUR(v) :: elect((v)) :: elect((v + 1)) :: elect((v + 2)) :: elect((v + 3))
#define ELECTIONS FOUR(0) FOUR(4) FOUR(8) FOUR(12) FOUR(16) FOUR(20) FOUR(24) FOUR(28)
#elif N == 3
inline elect(p) { d_step { CANDIDATE && COUNTED(p) -> win(); follow(p % P, term[r]) } }
#define ELECTIONS :: elect(0) :: elect(1) :: elect(2) :: elect(3)
#else
inline elect(p, q) { d_step { CANDIDATE && COUNTED(p) && COUNTED(q) && LINKED(p, q) -> win(); follow(p % P, term[r]); follow(q % P, term[r]) } }
#define ELECTIONS :: elect(0, 1) :: elect(0, 2) :: elect(0, 3) :: elect(0, 4) :: elect(1, 2) :: elect(1, 3) :: elect(1, 4) \
	:: elect(2, 3) :: elect(2, 4) :: elect(3, 4) :: elect(5, 1) :: elect(5, 2) :: elect(5, 3) :: elect(5, 4)
#endif

/* A leader proposes a record only when all its log is committed. Each record demotes or promotes one replica. */
#ifdef MANY_AT_ONCE
#define MAY_PROPOSE true
#else
#define MAY_PROPOSE (backers[r] == 0)
#endif
#define TOGGLED(z) (away[LAST(log[r] & records)] ^ 1 << z)
inline propose(z) {
	d_step { role[r] == LEADER && written < ENTRIES && term[r] >= newest && MAY_PROPOSE &&
		z < N && HAS(DEMOTABLE, z) && z != NAME(r) ->
		after = members[LAST(log[r] & records)]; out = TOGGLED(z);
		if :: HAS(after, z) && MOST(~out, after) -> write(1, out); members[written] = after :: else fi }
}

/* One record may change any number of members, but not take out the leader that writes it. A newcomer need not have caught up. */
inline change(to) {
	d_step { role[r] == LEADER && written < ENTRIES && term[r] >= newest && MAY_PROPOSE && HAS(to, NAME(r)) ->
		j = LAST(log[r] & records); out = away[j] & to;
		if :: members[j] != to && MOST(~out, to) -> write(1, out); members[written] = to :: else fi }
}

/* Even a demoted replica may get entries, by copying them. */
inline append(p) {
	d_step { role[r] == LEADER && p < P && RUNNING(p % P) && LINKED(p, r) && term[r] >= term[p % P] ->
		follow(p % P, term[r]); log[p % P] = log[r]; settled[p % P] = MAX(settled[p % P], settled[r]);
#ifdef RECALL
		without[p % P] = 0;
#endif
#ifndef NO_GOSSIP
		fence(p, HAS(fences, r));
#endif
		backers[r] = backers[r] | (backers[r] != 0) << NAME(p) }
}

inline commit() {
	assert(CONTAINS(log[r], committed) || CONTAINS(committed, log[r]));
	committed = committed | log[r]; settled[r] = MAX(settled[r], LAST(log[r] & records)); backers[r] = 0
}

inline forget(p) {
#ifdef RECALL
	without[p] = 0; clean[p] = 0; spared[p] = 0; sparedBy[p] = 0;
#endif
	heard[p] = 0; best[p] = 0; pending[p] = 0; known[p] = 0; twins = twins & ~(1 << p)
}

#ifdef RECALL
#define LATEST(p) MAX(settled[p], LAST(log[p] & records))
#ifdef RECALL_TWICE
#define GRANTS(t, set) true
#else
#define GRANTS(t, set) (recalled[t] == 0 || recalled[t] == set)
#endif
inline recall(set) {
	d_step { RUNNING(r) && !HAS(UNCOUNTED(r), NAME(r)) && UNCOUNTED(r) && set <= ALL && !HAS(set, NAME(r)) && !(set & UNCOUNTED(r)) ->
		j = ticket[LATEST(r)];
		if :: GRANTS(j, set) && !(r == N && HAS(succeeded, j)) && (j == ticket[settled[r]] || !away[settled[r]]) -> recalled[j] = set; without[r] = set :: else fi }
}
#endif

inline restart() { restarts++; role[r] = STARTING; backers[r] = 0; forget(r) }

#define MAY_RESTART (r < SHAKY && written && restarts < RESTARTS)
#ifdef CLONE
#define MAY_LOSE !twin
#else
#define MAY_LOSE true
#endif
/* The disks that are lost are a minority of every roster, since a replica that is behind may go by any. A lone member's is spared once it is past. */
#ifdef MINORITY_OF_PRESENT
#define BINDS(set, past) (!(past))
#else
#define BINDS(set, past) (SIZE(set) > 1 || !(past))
#endif
inline mayLose() {
	backing = !BINDS(FIRST, committed & records) || !MOST(lost | 1 << r, FIRST);
	for (j : 1 .. ENTRIES) { if :: HAS(records, j) && BINDS(members[j], (committed & records) >> j > 1) && MOST(lost | 1 << r, members[j]) -> backing = 0 :: else fi }
}
inline lose(e) {
	d_step { MAY_RESTART && MAY_LOSE && (e == 0 || HAS(log[r], e)) ->
		mayLose();
		if :: backing -> restart(); lost = lost | 1 << r; fences = fences & ~((e < since[r]) << r); log[r] = UPTO(log[r], e); term[r] = 0;
			settled[r] = LAST(UPTO(log[r], settled[r]) & records) :: else fi }
}

#ifdef OWN_ROSTER
#define LEARN(p) skip
#else
#define LEARN(p) known[r] = MAX(known[r], settled[p]); pending[r] = pending[r] | PENDING(p)
#endif

/* A survey skips a replica once its demotion or its removal is committed, and until a record that counts it is appended. */
#define LEFT_OUT(e) (away[e] | ALL & ~members[e])
inline conclude() {
	known[r] = MAX(known[r], settled[r]); pending[r] = pending[r] | PENDING(r); skipped = LEFT_OUT(known[r]);
#if defined(SKIP_ONCE_APPENDED)
	for (j : known[r] + 1 .. ENTRIES) { skipped = (HAS(pending[r], j) -> LEFT_OUT(j) : skipped) };
#elif !defined(SKIP_UNTIL_COMMITTED)
	for (j : known[r] + 1 .. ENTRIES) { skipped = (HAS(pending[r], j) -> skipped & LEFT_OUT(j) : skipped) };
#endif
#ifndef ALONE_ASKS_NOBODY
	/* No member can tell a lone one that its disk is old. So it also waits for those that its directory lists as voters. */
	skipped = (members[known[r]] == 1 << r -> skipped & ~(THEN | FINALLY) : skipped);
#endif
#ifdef RECALL
	/* A demoted replica need not hear from the voters that the rest go on without. */
	backing = (sparedBy[r] == ticket[known[r]] -> spared[r] : 0);
	j = (HAS(skipped, r) -> backing : 0);
#ifdef SPARE_ANY
	j = (HAS(skipped, r) -> 2 : 0);
#endif
#ifndef ASK_NO_REGISTRAR
	skipped = (clean[r] == ticket[known[r]] || HAS(backing, r) || j -> skipped : skipped & ~away[known[r]]);
#endif
	skipped = skipped | j;
#endif
#ifdef SKIP_ANY
	skipped = 1 << N - 1;
#endif
	out = ALL & ~heard[r] & ~(1 << r);
	if
	:: HAS(twins, r) && HAS(fences, r) -> forget(r)
	:: !(HAS(twins, r) && HAS(fences, r)) && CONTAINS(skipped, out) ->
#if defined(TWIN) && !defined(NO_WORD)
		/* A moved disk that makes a majority with the demoted waits for word that its old machine is off. */
		if :: r == 0 && moved && MOST(away[known[r]] | away[LAST(pending[r] >> known[r] << known[r])] | 1, members[known[r]]) -> twin = false; follow(N, 0); log[N] = 0; settled[N] = 0 :: else fi;
#endif
		moved = moved && r != 0;
		log[r] = MAX(log[r], best[r]); settled[r] = known[r]; role[r] = FOLLOWER;
		lost = lost & ~(1 << r); forget(r)
	:: else
	fi
}

#define ANSWERS(p) (p < P && UP(p) && NAME(p) != r && !HAS(heard[r], NAME(p)) && (p != N || !HAS(fences, r)))
inline hear(p) {
	heard[r] = heard[r] | 1 << NAME(p); best[r] = MAX(best[r], log[p % P]); term[r] = MAX(term[r], term[p % P]); LEARN(p % P);
	twins = twins | (p == N) << r;
#ifdef RECALL
	spared[r] = (without[p % P] -> without[p % P] : spared[r]);
	sparedBy[r] = (without[p % P] -> ticket[LATEST(p % P)] : sparedBy[r]);
#endif
	fence(p, (r == 0 && twin)); fence(r, (HAS(fences, p) || p == 0 && twin))
}
inline ask(p) { d_step { role[r] == STARTING && ANSWERS(p) -> hear(p) } }

/* With five, answers count only if there was a moment when all who gave them were running: see rounds.pml. */
inline askAllBut(silent) {
	d_step { role[r] == STARTING ->
		for (i : 0 .. N - 1) { if :: ANSWERS(i) && !HAS(silent, i) -> hear(i) :: else fi };
		conclude(); forget(r) }
}

active [P] proctype replica() {
	byte r = _pid;
end:
	do
	ELECTIONS
	:: propose(0) :: propose(1) :: propose(2) :: propose(3) :: propose(4)
#if THEN != FIRST
	:: change(THEN) :: change(FINALLY)
	:: copy(0) :: copy(1) :: copy(2) :: copy(3) :: copy(4)
#endif
	:: append(0) :: append(1) :: append(2) :: append(3) :: append(4) :: append(5)
	:: d_step { role[r] == LEADER && backers[r] -> out = UNCOUNTED(r); before = OLD(r); after = NEW(r);
#ifdef AWAY_MAY_STAND
		out = out & ~(1 << NAME(r));
#endif
#ifdef SWAP
		out = (r == 0 && !restarts && out == 6 -> 2 : out);
#endif
#ifdef COUNT_THE_DEMOTED
		out = 0;
#endif
		if :: QUORUM(backers[r]) -> commit() :: else fi }
#ifdef SWAP
	/* A voter that has run throughout puts the demoted replica in the place of the other. */
	:: d_step { r == 0 && role[r] == LEADER && !restarts && backers[r] == 0 && away[settled[r]] == 4 && written < ENTRIES ->
		write(1, 2) }
#endif
#ifdef RECALL
	:: recall(1) :: recall(2) :: recall(4)
	:: d_step { without[r] -> without[r] = 0 }
	:: d_step { role[r] == STARTING && !recalled[ticket[MAX(known[r], settled[r])]] -> clean[r] = ticket[MAX(known[r], settled[r])];
#ifndef RECALL_BY_TWIN
		succeeded = succeeded | (r == 0 && twin) << clean[r];
#endif
		skip }
#endif

	:: lose(0) :: lose(1) :: lose(2) :: lose(3) :: lose(4) :: lose(5) :: lose(6)
	:: d_step { MAY_RESTART -> restart(); skip }
#if P > N
	:: d_step { MAY_RESTART && r == 0 && RUNNING(0) && !twin && !fences && !lost ->
		role[N] = role[0]; log[N] = log[0]; term[N] = term[0]; settled[N] = settled[0]; backers[N] = backers[0];
		restart(); twin = true; moved = true; fences = 1; lost = 1 }
#endif
#if N == 3 || defined(SLOW_SURVEY)
	:: ask(0) :: ask(1) :: ask(2) :: ask(3)
	:: d_step { role[r] == STARTING -> conclude(); skip }
#elif THEN != FIRST
#define EACH(v) :: askAllBut((v)) :: askAllBut((v + 1)) :: askAllBut((v + 2)) :: askAllBut((v + 3))
	EACH(0) EACH(4) EACH(8) EACH(12) EACH(16) EACH(20) EACH(24) EACH(28)
#else
	:: askAllBut(0) :: askAllBut(8) :: askAllBut(16) :: askAllBut(24)
#endif
	od
}
