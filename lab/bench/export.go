package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/history"
	"example.com/relay/protocol"
)

const (
	// patience is how long replicas get to come back and catch up after the run, and to send each page.
	patience = time.Minute
	// exportTries bounds how often a ledger is read again because it changed meanwhile.
	exportTries = 3
	// usualLine is more than most escrows take, in bytes.
	usualLine = 2 << 10
)

// export writes what a ledger's replicas hold. The first to be read is written
// in full, and the others as digests of the same lines.
func (o *operator) export(ctx context.Context, folder history.Folder) error {
	for try := 1; ; try++ {
		statuses := o.awaitRest(ctx)
		replicas, failures := make([]history.Replica, len(statuses)), make([]error, len(statuses))
		first := max(0, slices.IndexFunc(statuses, func(s *protocol.Status) bool { return s != nil }))
		var readers sync.WaitGroup
		for i, name := range o.ledger.Replicas {
			escrows, balances := history.Discard[history.Escrow](), history.Discard[history.Balance]()
			if i == first {
				escrows, balances = o.create(folder, "")
			}
			readers.Go(func() { replicas[i], failures[i] = o.read(ctx, name, statuses[i], escrows, balances) })
		}
		readers.Wait()
		// The files must not be what was read of a replica before it failed.
		for i, r := range replicas {
			if replicas[first].Error != "" && r.Error == "" {
				escrows, balances := o.create(folder, "")
				first = i
				replicas[i], failures[i] = o.read(ctx, r.Name, statuses[i], escrows, balances)
			}
		}
		after := o.statuses(ctx)
		if try < exportTries && ctx.Err() == nil && !slices.Equal(cursors(statuses), cursors(after)) {
			continue
		}
		for i, status := range after {
			replicas[i].Moved = status != nil && statuses[i] != nil && status.Cursor != statuses[i].Cursor
		}
		// Whoever looks into a disagreement needs both sides of it.
		for i, r := range replicas {
			if r.Error == "" && (r.Escrows != replicas[first].Escrows || r.Balances != replicas[first].Balances) {
				escrows, balances := o.create(folder, fmt.Sprint("-", i))
				_, failures[i] = o.read(ctx, r.Name, statuses[i], escrows, balances)
			}
		}
		failures = append(failures, ctx.Err())
		written := history.Write(history.Folder{Path: folder.Path}, history.ReplicasFile(o.ledger.ID), replicas...)
		return errors.Join(append(failures, written)...)
	}
}

func (o *operator) create(folder history.Folder, suffix string) (*history.Writer[history.Escrow], *history.Writer[history.Balance]) {
	name := func(file string) string { return strings.TrimSuffix(file, ".jsonl") + suffix + ".jsonl" }
	return history.Create[history.Escrow](folder, name(history.EscrowsFile(o.ledger.ID))),
		history.Create[history.Balance](folder, name(history.BalancesFile(o.ledger.ID)))
}

// awaitRest waits until all replicas serve and stay at one cursor.
func (o *operator) awaitRest(ctx context.Context) []*protocol.Status {
	var last []uint64
	for limit := time.Now().Add(patience); ; node.Sleep(ctx, 100*time.Millisecond) {
		statuses := o.statuses(ctx)
		at := cursors(statuses)
		resting := !slices.Contains(statuses, nil) && slices.Min(at) == slices.Max(at) && slices.Equal(at, last)
		last = at
		if resting || time.Now().After(limit) || ctx.Err() != nil {
			return statuses
		}
	}
}

// statuses has nil for each replica that is not serving.
func (o *operator) statuses(ctx context.Context) []*protocol.Status {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	statuses := make([]*protocol.Status, len(o.ledger.Replicas))
	var askers sync.WaitGroup
	for i, replica := range o.ledger.Replicas {
		askers.Go(func() {
			if status, err := ask[protocol.Status](ctx, o, replica, &protocol.GetStatus{}); err == nil && status.Serving {
				statuses[i] = status
			}
		})
	}
	askers.Wait()
	return statuses
}

func cursors(statuses []*protocol.Status) []uint64 {
	at := make([]uint64, len(statuses))
	for i, status := range statuses {
		if status != nil {
			at[i] = status.Cursor
		}
	}
	return at
}

// read returns an error only if the history cannot be written. A replica's own failure is part of the history.
func (o *operator) read(ctx context.Context, name string, status *protocol.Status,
	escrows *history.Writer[history.Escrow], balances *history.Writer[history.Balance],
) (history.Replica, error) {
	r, unread := history.Replica{Name: name, At: now()}, errors.New("it is not serving")
	if status != nil {
		r.Cursor, r.Issued, r.Available, r.Held = status.Cursor, status.Issued, status.Available, status.Held
		unread = errors.Join(o.readEscrows(ctx, name, escrows), o.readBalances(ctx, name, balances, &r.Empty))
	}
	if unread != nil {
		r.Error = unread.Error()
	}
	err := errors.Join(escrows.Close(), balances.Close())
	r.Escrows, r.Balances = escrows.Digest(), balances.Digest()
	return r, err
}

func (o *operator) readEscrows(ctx context.Context, replica string, to *history.Writer[history.Escrow]) (err error) {
	pages := history.NewPipeline(func(text []byte) error { to.AddText(text); return nil })
	defer func() { err = errors.Join(err, pages.Wait()) }()
	for page := (&protocol.Page{More: true}); page.More; {
		request, cancel := context.WithTimeout(ctx, patience)
		page, err = ask[protocol.Page](request, o, replica, &protocol.Export{After: page.Next})
		cancel()
		if err != nil {
			return err
		}
		for _, charter := range page.Charters {
			o.proofs.Committee(charter.Committee)
		}
		escrows := page.Escrows
		pages.Go(func() (text []byte, err error) {
			text = make([]byte, 0, usualLine*len(escrows))
			for i := 0; i < len(escrows) && err == nil; i++ {
				text, err = history.AppendLine(text, o.proofs.Escrow(&escrows[i]))
			}
			return text, err
		})
	}
	return nil
}

func (o *operator) readBalances(ctx context.Context, replica string, to *history.Writer[history.Balance], empty *int) error {
	for after, more := "", true; more; {
		request, cancel := context.WithTimeout(ctx, patience)
		page, err := ask[protocol.Balances](request, o, replica, &protocol.ExportBalances{After: after})
		cancel()
		if err != nil {
			return err
		}
		for _, b := range page.Accounts {
			if after = b.Account; o.opened && b.Available == 0 && b.Held == 0 {
				*empty++
			} else {
				to.Add(&history.Balance{Account: b.Account, Available: b.Available, Held: b.Held})
			}
		}
		more = page.More && len(page.Accounts) > 0
	}
	return nil
}
