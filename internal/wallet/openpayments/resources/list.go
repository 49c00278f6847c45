package resources

import (
	"cmp"
	"slices"
	"strconv"
	"sync"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
)

const (
	defaultPage = 20
	maxPage     = 100
)

var errCursor = call.Invalid("cursor must be from an earlier page of this list")

// list pages through an account's resources, newest first.
func list[R any, P resource[R]](s *Server, r *call.Request, k records.Kind) (any, error) {
	p, err := s.auth.Authorize(r)
	if err != nil {
		return nil, err
	}
	return listFor[R, P](s, r, p, k)
}

func listFor[R any, P resource[R]](s *Server, r *call.Request, p *auth.Pass, k records.Kind) (any, error) {
	page, _, err := pageOf[R, P](s, r, p, k)
	return page, err
}

// pageOf also returns the IDs of what a page shows.
func pageOf[R any, P resource[R]](s *Server, r *call.Request, p *auth.Pass, k records.Kind) (any, []string, error) {
	query := r.URL.Query()
	account, err := s.site.AccountAt(query.Get("wallet-address"))
	if err == nil {
		err = p.Permit(k, "list", account, p.Grant.Client)
	}
	if err != nil {
		return nil, nil, err
	}
	size, err := strconv.Atoi(cmp.Or(query.Get("first"), query.Get("last"), strconv.Itoa(defaultPage)))
	if err != nil || size < 1 || size > maxPage || query.Has("first") && query.Has("last") {
		return nil, nil, call.Invalid("give first or last, from 1 to %d", maxPage)
	}
	index, cursor, older := k.KeyAmong(p.Grant.Client, ""), query.Get("cursor"), !query.Has("last")
	if p.Permit(k, "list", account, "") == nil {
		index = k.Key("")
	}

	ids, views, more := []string{}, []call.Object{}, false
	err = p.Read(r, func(v state.View) error {
		var beyond string
		if cursor != "" {
			beyond = index + cursor
			if records.AccountIn(cursor) != account {
				return errCursor
			}
			if _, found := v.Get(beyond); !found {
				if shelved, _, err := s.rows.Fetch(r.Context(), beyond, "", false, 1); err != nil {
					return err
				} else if len(shelved) == 0 || shelved[0].Key != beyond {
					return errCursor
				}
			}
		}
		return s.scanAll(r, v, k, index, index+account+".", beyond, older, size+1, func(v state.View, id string) bool {
			found, err := records.Load[R, P](v, k, id)
			if err != nil { // It was an earlier holder's.
				return true
			}
			if more = len(ids) == size; !more {
				ids, views = append(ids, found.Header().ID), append(views, found.view(s.site))
			}
			return !more
		})
	})
	if err == nil && k == records.Payments {
		if s.checkSuspects(r.Context(), ids...) {
			return pageOf[R, P](s, r, p, k)
		}
		err = s.noteListed(r.Context(), ids)
	}
	page := call.Object{"hasNextPage": more, "hasPreviousPage": cursor != ""}
	if !older {
		slices.Reverse(ids)
		slices.Reverse(views)
		page = call.Object{"hasNextPage": cursor != "", "hasPreviousPage": more}
	}
	if len(ids) > 0 {
		page["startCursor"], page["endCursor"] = ids[0], ids[len(ids)-1]
	}
	return call.Object{"pagination": page, "result": views}, ids, err
}

// A fairLock goes round the names that are waiting for it, however many wait under each.
type fairLock struct {
	mu      sync.Mutex
	held    bool
	waiting flow.Queue[chan struct{}]
}

func (l *fairLock) lock(name string) {
	l.mu.Lock()
	if !l.held {
		l.held = true
		l.mu.Unlock()
		return
	}
	come := make(chan struct{})
	l.waiting.Push(come, 1, name)
	l.mu.Unlock()
	<-come
}

func (l *fairLock) unlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if come, ok := l.waiting.Pop(); ok {
		close(come)
	} else {
		l.held = false
	}
}
