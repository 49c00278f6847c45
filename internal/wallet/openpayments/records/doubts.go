package records

import "example.com/relay/internal/wallet/state"

// Doubts are the things of one sort that a new era suspends, until their holder or the provider confirms them.
type Doubts struct {
	Name   string
	Prefix string // Of the rows to look through. The rest of each key starts with an account and a dot.

	// Describe lists what is suspended under the rest of a key.
	Describe func(v state.View, rest string) []Doubt
	// Confirm reports false if there is no such thing, or it has ended.
	Confirm func(t *state.Tx, id string) bool
}

// A Doubt is one thing that is suspended. Its ID starts with its account and a dot.
type Doubt struct{ ID, Words string }
