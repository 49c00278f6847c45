package auth

import (
	"bytes"
	"context"
	"crypto/hmac"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/localcopy"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
)

// This file keeps a restore from bringing back the tokens that were rotated or revoked in what it has lost. The wallet does that
// again, from the rows that it had in memory and from a file. Each record there is a grant's ID, a proof and a rotation, with spaces between.

const (
	rotationsSize = 64 << 20 // At least the last 100,000 rotations, with each token's first use.
	readTime      = 30 * time.Second
)

// OpenRotations returns the file of them in a data folder.
func OpenRotations(disk vfs.FS, folder string) *localcopy.Notebook {
	return localcopy.NewNotebook(disk, disk.PathJoin(folder, "rotations"), rotationsSize, "bring back a token that was rotated")
}

// A rotation is what a grant knows of its latest token.
type rotation struct {
	Token   string // Its digest.
	Expires time.Time
	Stamp   int64
	Unused  bool
	Revoked bool `json:",omitempty"`
}

func (g *Grant) rotation() rotation {
	return rotation{g.Token, g.TokenExpires, g.Stamp, g.Unused, g.State == Revoked}
}

func (r rotation) follows(other rotation) bool {
	if r.Revoked || other.Revoked {
		return !other.Revoked
	}
	return r.Stamp > other.Stamp || r.Stamp == other.Stamp && other.Unused && !r.Unused
}

// proofOf keeps a thief of the disk from leaving a token there that outlasts a change of the provider's.
func (s *Server) proofOf(id string, encoded []byte) []byte {
	return []byte(s.derive("rotation of " + id + " " + string(encoded)))
}

// worthNoting leaves out a grant that never had consent, which ends at a restore anyway.
func (g *Grant) worthNoting() bool { return g.allowed() || g.Account() != "" && g.State == Revoked }

// revoke ends the grant that some turn passes to end, and notes that before it is answered.
func (s *Server) revoke(turn func(end func(*state.Tx, *Grant)) error) error {
	var ended *Grant
	err := turn(func(t *state.Tx, g *Grant) {
		g.end(t, s.site.Now())
		ended = g
	})
	if err == nil && ended != nil {
		s.noteRotation(ended)
	}
	return err
}

// noteRotation comes after a change of token has committed, and before it is answered.
func (s *Server) noteRotation(g *Grant) {
	if g.worthNoting() {
		encoded := call.Encode(g.rotation())
		s.rotations.Add(bytes.Join([][]byte{[]byte(g.ID), s.proofOf(g.ID, encoded), encoded}, []byte(" ")))
	}
}

// An Understudy gives a standby's file the rotations that its partner makes, since either node may be the one to serve after a restore.
type Understudy struct {
	File *localcopy.Notebook
	// Provider reads the provider's token, which may change while a node stands by.
	Provider func() (string, error)

	writes sync.WaitGroup
}

// Note takes a grant that the standby has read. It does not wait for the disk.
func (u *Understudy) Note(id string, before, after state.View) {
	g, err := LoadGrant(after, id)
	if err != nil || g.Suspect || !g.worthNoting() {
		return
	} else if was, err := LoadGrant(before, id); err == nil && !g.rotation().follows(was.rotation()) {
		return
	}
	u.writes.Go(func() {
		if token, err := u.Provider(); err == nil { // Otherwise this node could not serve either.
			(&Server{tokens: Tokens{Secret: SecretOf([]byte(token))}, rotations: u.File}).noteRotation(g)
		}
	})
}

// Wait must come before the node opens the file again. A disk that hangs holds it up for a second at most.
func (u *Understudy) Wait() { u.writes.Wait() }

// restorable returns a grant if it is suspended by a restore, and so may have lost a rotation.
func restorable(v state.View, id string) *Grant {
	if g, err := LoadGrant(v, id); err == nil && g.Doubted && !g.Suspect && g.allowed() {
		return g
	}
	return nil
}

// KeepTokens makes again the rotations and revocations that a restore has lost. It is given the rows that this process had before. The other grants stay suspended.
func (s *Server) KeepTokens(ctx context.Context, before []state.View) error {
	view := s.rows.Peek()
	if !view.Restored() {
		return nil
	}
	kept, lost := map[string]rotation{}, map[string]rotation{}
	for row := range view.Scan(allowedPrefix, "", false) {
		if g := restorable(view, strings.TrimPrefix(row.Key, allowedPrefix)); g != nil {
			kept[g.ID] = g.rotation()
		}
	}
	if len(kept) == 0 {
		return nil
	}
	consider := func(id string, r rotation) {
		if r.follows(kept[id]) && r.follows(lost[id]) {
			lost[id] = r
		}
	}
	for _, rows := range before {
		for id := range kept {
			if was, err := LoadGrant(rows, id); err == nil && !was.Suspect {
				consider(id, was.rotation())
			}
		}
	}
	s.readRotations(ctx, kept, consider)
	return records.Each(ctx, s.rows, slices.Sorted(maps.Keys(lost)), func(t *state.Tx, id string) {
		switch g, r := restorable(t.View, id), lost[id]; {
		case g == nil:
		case r.Revoked:
			g.end(t, s.site.Now())
		case g.State == Issued && r.follows(g.rotation()):
			g.Token, g.TokenExpires, g.Stamp, g.Unused = r.Token, r.Expires, r.Stamp, r.Unused
			t.Vital()
			g.Save(t)
		}
	})
}

// readRotations gives what the file has of some grants.
func (s *Server) readRotations(life context.Context, grants map[string]rotation, take func(id string, r rotation)) {
	ctx, cancel := context.WithTimeout(life, readTime)
	defer cancel()
	found, err := s.rotations.Read(ctx, func(record []byte) bool {
		id, _, _ := bytes.Cut(record, []byte(" "))
		_, wanted := grants[string(id)]
		return wanted
	})
	if err != nil && life.Err() == nil {
		slog.Warn("the disk does not answer, so the restore may bring back a token that was rotated")
	}
	for _, record := range found {
		var r rotation
		parts := bytes.SplitN(record, []byte(" "), 3)
		if id := string(parts[0]); len(parts) == 3 && hmac.Equal(parts[1], s.proofOf(id, parts[2])) && json.Unmarshal(parts[2], &r) == nil {
			take(id, r)
		}
	}
}
