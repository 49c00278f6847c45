package openpayments

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"

	"example.com/relay/protocol"
)

// This file is what the three kinds of resource have in common.

const (
	defaultPage = 20
	maxPage     = 100
)

// metadata is the client's own, and is handed back as it came.
type metadata map[string]json.RawMessage

// sealMetadata binds it to its record, and to the client or the grant that may read that.
func (s *Server) sealMetadata(id, reader string, m metadata) []byte {
	if m == nil {
		return nil
	}
	return s.seal(place("metadata", id, reader), m)
}

// openMetadata finds none if the provider's token has changed since.
func (s *Server) openMetadata(id, reader string, text []byte) (m metadata) {
	s.unseal(place("metadata", id, reader), text, &m)
	return m
}

type resource[R any] interface {
	*R
	record
	view(*Server) object
}

// creating authorizes and reads a request to make a resource at a wallet address.
func (s *Server) creating(r *request, k kind, body any, walletAddress *string) (g *grant, account string, err error) {
	r.status = http.StatusCreated
	if g, err = s.authorize(r); err != nil {
		return nil, "", err
	}
	if err = r.decode(body); err != nil {
		return nil, "", err
	}
	if account, err = s.accountAt(*walletAddress); err != nil {
		return nil, "", err
	}
	return g, account, s.permit(g, k, "create", account, g.Client)
}

// find loads the resource that a request names. An old disk may lack a bill, or an outgoing payment that some grant's acts have.
func find[R any](s *Server, r *request, k kind) (*R, error) {
	id := r.PathValue("id")
	if k == incomingPayments {
		in, err := s.findBill(r.ctx, id)
		return any(in).(*R), err
	}
	found, err := load[R](s.store, k, id)
	if k != outgoingPayments || !refused(err, protocol.NotFound) {
		return found, err
	}
	if err := s.recallAccount(r.ctx, accountIn(id)); err != nil {
		return nil, err
	}
	return load[R](s.store, k, id)
}

// reach returns the resource that a request names, and its grant, if that allows the action.
func reach[R any, P resource[R]](s *Server, r *request, k kind, action string) (P, *grant, error) {
	g, err := s.authorize(r)
	if err != nil {
		return nil, nil, err
	}
	found, err := find[R](s, r, k)
	if err != nil {
		return nil, nil, err
	}
	h := P(found).header()
	return found, g, s.permit(g, k, action, h.account(), h.Client)
}

func get[R any, P resource[R]](s *Server, r *request, k kind) (object, error) {
	found, g, err := reach[R, P](s, r, k, "read")
	if err != nil {
		return nil, err
	}
	if err := recallRecords(r.ctx, s, found); err != nil {
		return nil, err
	}
	v := found.view(s)
	if h := found.header(); h.Client != g.Client && h.account() != g.account() {
		delete(v, "metadata") // Anybody can have read-all, and every payer has the URL.
	}
	return v, nil
}

// list pages through an account's resources, newest first.
func list[R any, P resource[R]](s *Server, r *request, k kind) (any, error) {
	g, err := s.authorize(r)
	if err != nil {
		return nil, err
	}
	query := r.URL.Query()
	account, err := s.accountAt(query.Get("wallet-address"))
	if err == nil {
		err = s.permit(g, k, "list", account, g.Client)
	}
	if err == nil && k == outgoingPayments {
		err = s.recallAccount(r.ctx, account)
	}
	if err != nil {
		return nil, err
	}
	size, err := strconv.Atoi(cmp.Or(query.Get("first"), query.Get("last"), strconv.Itoa(defaultPage)))
	if err != nil || size < 1 || size > maxPage || query.Has("first") && query.Has("last") {
		return nil, invalid("give first or last, from 1 to %d", maxPage)
	}
	index, cursor, older := madeBy(g.Client), query.Get("cursor"), !query.Has("last")
	if s.permit(g, k, "list", account, "") == nil {
		index = ""
	}
	if cursor != "" {
		cursor = index + k.key(cursor)
	}
	records, more := []P{}, false
	err = s.store.readPage(sourceOf(r.ctx), func(p *pageTurn) {
		for key := range p.scan(index+k.key(account+"."), cursor, older) {
			more = len(records) == size
			if more {
				break
			}
			if found := P(new(R)); p.get(key[len(index):], found) {
				records = append(records, found)
			}
		}
	})
	if err == nil {
		err = recallRecords(r.ctx, s, records...)
	}
	if err == nil {
		err = s.stillCurrent(r, g.ID) // An app can choose how long it waits for its turn.
	}
	if err != nil {
		return nil, err
	}
	ids, views := []string{}, []object{}
	for _, found := range records {
		ids, views = append(ids, found.header().ID), append(views, found.view(s))
	}
	page := object{"hasNextPage": more, "hasPreviousPage": cursor != ""}
	if !older {
		slices.Reverse(ids)
		slices.Reverse(views)
		page = object{"hasNextPage": cursor != "", "hasPreviousPage": more}
	}
	if len(ids) > 0 {
		page["startCursor"], page["endCursor"] = ids[0], ids[len(ids)-1]
	}
	return object{"pagination": page, "result": views}, nil
}

func (s *Server) view(h *head) object {
	return object{"id": s.url(string(h.Kind)+"s", h.ID), "walletAddress": s.WalletAddress(h.account()), "createdAt": h.Created}
}
