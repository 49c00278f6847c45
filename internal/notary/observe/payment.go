// Package observe has the terms in which a member's observations are described, and the callers' credit.
package observe

import "example.com/relay/internal/flow"

// A Stage is how far a member's one observation of a payment has got.
type Stage uint8

// The stages, in order.
const (
	Waiting Stage = iota // For the receiver or the deadline.
	Held                 // Made, but only in memory.
	Written              // On its way to the disk.
	Saved                // Durable, and so safe to show.
	Counted              // In the log's tally.
	Filed                // The log has the verdict.
)

// A Source is a party on whose account work is done for a payment, and which of its queues that takes.
type Source struct{ Name, Lane string }

// The lanes of a caller.
const (
	Answers   = flow.Urgent // Submits.
	Questions = "questions"
	Bulk      = "bulk" // Questions that say so, and observations that already have a seal.
)
