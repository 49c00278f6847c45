/*
 * Protocol 2: an honest connector that locks early, against everybody else.
 *
 * The sender's wallet, the other connectors, the receiver and one notary of four are the
 * adversary. It chooses the terms, sends any Lock, and fills two incoming slots with any
 * terms, amount and letter. So it can put equal terms on two routes, or the connector twice
 * on one. The connector keeps nothing, which is the same as losing its disk at every step.
 *
 * A link is an incoming slot, an outgoing ledger and a size. One verdict settles every escrow
 * with the same terms, so the claim is about what is locked once OURS can be executed.
 */
#define OURS 1  /* The terms under attack. */
#define OTHER 2 /* Any other terms. */
#define F 1
#ifndef VERDICT_AT
#define VERDICT_AT (F + 1)
#endif

#define LINK(from, to, size) ((from) * 4 + (to) * 2 + (size))
#define FROM(link) ((link) / 4)
#define SLOT(link) ((link) / 2) /* The outgoing slot. */
#define SIZE(link) ((link) % 2) /* A cent, or a fortune. */
#define HAS(set, j) ((set) >> (j) & 1)

/* The part of a link that the terms and a consent name. */
#if defined(NAMES_NO_LINK)
#define NAME(link) 0
#elif defined(NAMES_NO_INCOMING_ID)
#define NAME(link) ((link) & 3)
#elif defined(NAMES_NO_OUTGOING_LEDGER)
#define NAME(link) ((link) & 5)
#elif defined(NAMES_NO_AMOUNTS)
#define NAME(link) ((link) & 6)
#else
#define NAME(link) (link)
#endif

byte needed, given; /* The consents that OURS lists, and those that exist for it. */
bool universal;
byte inTerms[2], inLink[2]; /* The link is what the escrow's letter says. */
bool underpaid[2];          /* Its amount or its ledger is worth less than the price of that link. */
byte outTerms[4], outSize[4];
byte yes; /* Honest notaries that have observed yes. The liar always has. */

#ifndef DISK_IS_SAFE
#define DISK_IS_SAFE false
#endif
#ifdef BY_MEMORY /* It consents to the Lock that it remembers, and takes one Lock for each incoming slot. */
byte remembered[2];
#define MAY_LOCK(link) (!remembered[FROM(link)] && !inTerms[FROM(link)])
#define MAY_FORWARD(i) (!remembered[i])
#define CONSENTS(i, link) (remembered[i] == link + 1 && SIZE(link) == SIZE(inLink[i]))
#else
#define MAY_LOCK(link) true
#define MAY_FORWARD(i) true
#define CONSENTS(i, link) (inLink[i] == link)
#endif

#ifdef LOCK_UNLISTED
#define LISTED(link) true
#else
#define LISTED(link) HAS(needed, NAME(link))
#endif
#ifdef LOCK_UNIVERSAL
#define ATOMIC true
#else
#define ATOMIC (!universal)
#endif
#ifdef NAMES_NO_PAYMENT /* As a preimage would be, whose hash was issued in advance. */
#define FOR_OURS(i) inTerms[i]
#else
#define FOR_OURS(i) (inTerms[i] == OURS)
#endif
#ifdef NAMES_NO_INCOMING_HOP /* A consent checks no price, so only the link can tell these apart. */
#define AS_PRICED(i) true
#else
#define AS_PRICED(i) (!underpaid[i])
#endif
#if defined(RECEIVER_CHECKS)
#define MAY_OBSERVE true
#elif defined(ONE_CONSENT_CHECKED)
#define MAY_OBSERVE (!needed || needed & given)
#elif defined(COPY_A_YES) /* It has seen the acceptance in another member's observation. */
#define MAY_OBSERVE ((needed & given) == needed || liarSpoke)
bool liarSpoke;
#else
#define MAY_OBSERVE ((needed & given) == needed)
#endif

#define EXECUTABLE (universal || yes + F >= VERDICT_AT)
#define PAYS(slot) (outTerms[slot] == OURS)
#define COVERED(slot) (!PAYS(slot) || inTerms[slot / 2] == OURS && !underpaid[slot / 2] && SIZE(inLink[slot / 2]) >= outSize[slot])
#define SAFE(i) (COVERED(2 * i) && COVERED((2 * i + 1)) && !(PAYS(2 * i) && PAYS(2 * i + 1)))

inline fill(link, terms) {
	if
	:: !outTerms[SLOT(link)] -> outTerms[SLOT(link)] = terms; outSize[SLOT(link)] = SIZE(link)
	:: else
	fi
}

active proctype world() {
	byte k, i;
	atomic {
		if :: true :: universal = true fi;
		/* Up to two of the consents are this connector's. Slots and ledgers are alike, so the first is fixed. */
		if
		:: select (i : 0 .. 1); select (k : 0 .. 7); needed = 1 << NAME(i) | 1 << NAME(k)
		:: true
		fi;
		k = 0; i = 0
	};
end:
	do
	:: atomic {
		select (k : 0 .. 7); i = FROM(k);
		if
		:: !inTerms[i] -> inLink[i] = k; if :: inTerms[i] = OURS :: inTerms[i] = OTHER fi; if :: true :: underpaid[i] = true fi
		:: ATOMIC && LISTED(k) && MAY_LOCK(k) -> fill(k, OURS);
#ifdef BY_MEMORY
			remembered[i] = k + 1
		:: remembered[i] && !DISK_IS_SAFE -> remembered[i] = 0
#endif
#ifdef CONSENT_UNSEEN
			given = given | 1 << NAME(k)
#endif
		:: inTerms[i] && inLink[i] == k && !underpaid[i] && MAY_FORWARD(i) -> fill(k, inTerms[i])
		:: FOR_OURS(i) && AS_PRICED(i) && CONSENTS(i, k) -> given = given | 1 << NAME(k)
		:: !yes && MAY_OBSERVE -> yes++
#ifdef COPY_A_YES
		:: liarSpoke = true
#endif
		:: else
		fi;
		assert(!EXECUTABLE || SAFE(0) && SAFE(1)); /* Promise 2. */
		k = 0; i = 0
	}
	od
}
