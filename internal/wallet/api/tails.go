package api

import (
	"context"
	"log/slog"
	"slices"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A cursor from just before a skip may be a lost change's, though a change in the survivor's tail has it too, and nothing in it says which.
// So a stream goes back from such a cursor, but not behind an outcome that the wallet saw before the loss and the ledger still has.

// maxBeforeSkips bounds the landmarks that are kept. At an older skip, a stream goes back further than it need.
const maxBeforeSkips = 16

func (s *seen) witness(at wallet.Landmark) {
	if wallet.Skipped(s.Witnessed.Cursor, at.Cursor) {
		kept := s.BeforeSkips[max(len(s.BeforeSkips)-maxBeforeSkips+1, 0):]
		s.BeforeSkips = append(slices.Clip(kept), s.Witnessed)
	}
	if at.Cursor > s.Witnessed.Cursor || at.Time > s.Witnessed.Time {
		s.Witnessed = at
	}
}

// witnessedBefore returns the last outcome that the wallet saw ahead of a skip, or zero.
func (s seen) witnessedBefore(skip protocol.Skip) (last wallet.Landmark) {
	for _, at := range append(slices.Clip(s.BeforeSkips), s.Witnessed) {
		if at.Cursor <= skip.From && at.Cursor > last.Cursor {
			last = at
		}
	}
	return last
}

// saveWitnessed is for a process that stops before its notes have been compared with the ledger. The rest of the file must stay as it was.
func (v *witness) saveWitnessed() {
	now, saved := v.seen.get(), readNote(v.seen.disk, v.seen.path, v.seen.clone)
	if now.Witnessed == saved.value.Witnessed {
		return
	}
	saved.value.Witnessed, saved.value.BeforeSkips = now.Witnessed, now.BeforeSkips
	if err := saved.write(); err != nil {
		slog.Warn("streams may repeat events after the ledger's next skip", "file", saved.path, "error", err)
	}
}

// tailStart returns the cursor after which a skip's tail may begin. The ledger is asked once, however many streams want to know.
func (v *witness) tailStart(ctx context.Context, c core, skip protocol.Skip) (uint64, error) {
	select {
	case v.tailTurn <- struct{}{}:
		defer func() { <-v.tailTurn }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if start, known := v.tailStarts[skip]; known {
		return start, nil
	}
	start := skip.Tail
	if at := v.seen.get().witnessedBefore(skip); at.Cursor > start {
		found, err := c.Rejoin(ctx, wallet.Landmark{Cursor: at.Cursor, Time: wallet.AnyTime})
		if err != nil {
			return 0, err
		}
		if found == at {
			start = at.Cursor
		}
	}
	v.tailStarts[skip] = start
	return start, nil
}

// doubtTail returns a cursor as it is, unless it may lie in a tail. For one that may, it returns a lost one from which that tail is retold.
func (s *server) doubtTail(r *request, cursor uint64, skips []protocol.Skip) (uint64, error) {
	i := wallet.InTail(skips, cursor)
	if i < 0 {
		return cursor, nil
	}
	start, err := s.witness.tailStart(r.Context(), s.core, skips[i])
	if err != nil || cursor <= start {
		return cursor, err
	}
	return wallet.RetellFrom(skips[:i+1], start), nil
}
