package openpayments

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"

	"example.com/relay/protocol"
)

// bareMark is the text of a mark: an inscription whose name says all that there is to say.
var bareMark = []byte{1}

func (s *Server) mark(ctx context.Context, account, name string) error {
	_, err := s.inscribe(ctx, account, name, bareMark)
	return err
}

func (s *Server) hasMark(ctx context.Context, account, name string) (bool, error) {
	text, err := s.inscribe(ctx, account, name, nil)
	return len(text) > 0, err
}

// inscribe returns the text that the ledger has, or none. An account that takes no marks seems to take each, and to have none.
func (s *Server) inscribe(ctx context.Context, account, name string, text []byte) ([]byte, error) {
	found, err := s.wallet.Inscribe(ctx, s.address(account), name, text)
	if text == nil && refused(err, protocol.NotFound) || takesNoMarks(err) {
		return text, nil
	}
	return found, err
}

// A search is how far countMarks has got in a series. A long one outlasts a request, so the next goes on from there.
type search struct{ count, stride int }

func seriesKey(account string, name func(number int) string) string {
	return "series/" + account + "/" + name(0)
}

// countMarks counts a series that has no gap, in strides that double while they find one. It takes those before a number for granted.
func (s *Server) countMarks(ctx context.Context, account string, name func(number int) string, known int) (int, error) {
	key, at := seriesKey(account, name), search{known, 1}
	if saved, ok := s.searches.Load(key); ok && saved.(search).count > known {
		kept, err := s.hasMark(ctx, account, name(saved.(search).count-1)) // The ledger may have gone back since.
		if err != nil {
			return 0, err
		} else if kept {
			at = saved.(search)
		} else {
			s.searches.Delete(key)
		}
	}
	for at.stride > 0 {
		found, err := s.hasMark(ctx, account, name(at.count+at.stride-1))
		switch {
		case err != nil:
			return 0, err
		case found:
			at = search{at.count + at.stride, 2 * at.stride}
		default:
			at.stride /= 2
		}
		if at.count > known { // A stranger can name any account, so an empty series is not remembered.
			s.searches.Store(key, search{at.count, max(at.stride, 1)})
		}
	}
	return at.count, nil
}

// lastOf returns the last text of a series, and how many it has. That takes two reads if the disk has the right length.
func (s *Server) lastOf(ctx context.Context, account string, name func(number int) string) (text []byte, count int, err error) {
	var noted int
	if err := s.store.do(func(t *tx) error { t.get(seriesKey(account, name), &noted); return nil }); err != nil {
		return nil, 0, err
	}
	if text, count, err = s.lastFrom(ctx, account, name, noted); err == nil && count != noted {
		err = s.noteLength(account, name, count)
	}
	return text, count, err
}

// lastFrom is lastOf, given a guess at the length. It reads on both sides of that at once, since a request may be waiting.
func (s *Server) lastFrom(ctx context.Context, account string, name func(number int) string, guess int) (text []byte, count int, err error) {
	var known int
	if guess > 0 {
		var next []byte
		var reads errgroup.Group
		reads.Go(func() (err error) { text, err = s.inscribe(ctx, account, name(guess-1), nil); return err })
		reads.Go(func() (err error) { next, err = s.inscribe(ctx, account, name(guess), nil); return err })
		if err := reads.Wait(); err != nil {
			return nil, 0, err
		}
		if len(text) > 0 && len(next) == 0 {
			return text, guess, nil
		} else if len(text) > 0 {
			text, known = next, guess+1
		}
	}
	if count, err = s.countMarks(ctx, account, name, known); err == nil && count > known {
		text, err = s.inscribe(ctx, account, name(count-1), nil)
	}
	return text, count, err
}

// extend offers a text for the slot after the last of a series, and reports whether the ledger has ours there.
func (s *Server) extend(ctx context.Context, account string, name func(number int) string, count int, text []byte) (bool, error) {
	found, err := s.inscribe(ctx, account, name(count), text)
	if err != nil {
		return false, err
	}
	return bytes.Equal(found, text), s.noteLength(account, name, count+1)
}

// noteLength saves a hint, which lastOf checks against the ledger before it believes it.
func (s *Server) noteLength(account string, name func(number int) string, count int) error {
	return s.store.do(func(t *tx) error { t.set(seriesKey(account, name), count); return nil })
}

// takesNoMarks reports whether we only watch an account, or a restore has taken it. Our disk's word is then all that there is.
func takesNoMarks(err error) bool {
	return refused(err, protocol.NotAuthorized) || refused(err, protocol.UnknownAccount)
}
