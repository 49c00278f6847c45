package api

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/lab/bugs"
)

// pageOf reads a history in which the escrows that settled, each ending a payment, have the given cursors.
func pageOf(history []uint64, from uint64, limit int) wallet.Page {
	first, _ := slices.BinarySearch(history, from+1)
	page := wallet.Page{Next: from, More: len(history)-first > limit}
	for _, cursor := range history[first:min(first+limit, len(history))] {
		page.Events = append(page.Events, client.Event{Cursor: cursor})
		page.Next, page.Latest.Cursor = cursor, cursor
	}
	return page
}

// settledUpTo leaves out every third cursor, at which an escrow was prepared.
func settledUpTo(last uint64) (history []uint64) {
	for cursor := range last + 1 {
		if cursor%3 != 0 {
			history = append(history, cursor)
		}
	}
	return history
}

// readToEnd reads as bills and webhooks do, and returns the cursors of what it was told.
func readToEnd(t *testing.T, present func() uint64, read func(from uint64) (wallet.Page, error)) (told []uint64) {
	t.Helper()
	page := wallet.Page{More: true}
	for deadline := time.Now().Add(30 * time.Second); page.More; {
		if time.Now().After(deadline) {
			t.Fatalf("the reader is still %d cursors behind", present()-page.Next)
		}
		var err error
		if page, err = readAhead(page.Next, present(), read); err != nil || page.Latest.Cursor != page.Next {
			t.Fatalf("read to %d with a landmark at %d: %v", page.Next, page.Latest.Cursor, err)
		}
		for _, e := range page.Events {
			told = append(told, e.Cursor)
		}
	}
	return told
}

func TestAReaderCatchesUpWithABusyDistantLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cursorsPerSecond, oneWay = 3000, 250 * time.Millisecond
		founded := time.Now().Add(-10 * time.Second)
		present := func() uint64 { return uint64(time.Since(founded).Seconds() * cursorsPerSecond) }
		told := readToEnd(t, present, func(from uint64) (wallet.Page, error) {
			time.Sleep(oneWay)
			defer time.Sleep(oneWay)
			return pageOf(settledUpTo(present()), from, customer.PageSize), nil
		})
		if want := settledUpTo(present() - cursorsPerSecond/4); !slices.Equal(told, want) {
			t.Errorf("told of %d payments, want each of %d once and in order", len(told), len(want))
		}
	})
}

func TestReadingAheadLeavesNoGap(t *testing.T) {
	const last = 3000
	whole := settledUpTo(last)
	skipped := append(settledUpTo(500), 1<<40, 1<<40+1)
	for name, c := range map[string]struct {
		history []uint64
		third   func(from uint64) (wallet.Page, error) // In place of the third page, unless it is nil.
	}{
		"a page is cut short by its size": {whole, func(from uint64) (wallet.Page, error) { return pageOf(whole, from, 10), nil }},
		"a page was read before the rest": {whole, func(from uint64) (wallet.Page, error) { return wallet.Page{Next: from}, nil }},
		"a page fails":                    {whole, func(uint64) (wallet.Page, error) { return wallet.Page{}, errors.New("busy") }},
		"the ledger has skipped":          {history: skipped},
	} {
		told := readToEnd(t, func() uint64 { return slices.Max(c.history) }, func(from uint64) (wallet.Page, error) {
			if from == 2*customer.PageSize && c.third != nil {
				return c.third(from)
			}
			return pageOf(c.history, from, customer.PageSize), nil
		})
		if !slices.Equal(told, c.history) {
			t.Errorf("%s: told of %d payments, want each of %d once and in order", name, len(told), len(c.history))
		}
	}
}

// Webhooks are posted as this reader comes to their payments. Its window is the ledger client's.
func TestAReaderKeepsUpWithALedgerThatOutgrowsItsWindow(t *testing.T) {
	bugs.Open(t, 874, bugs.Always)
	synctest.Test(t, func(t *testing.T) {
		const cursorsPerSecond, readTime = 5000, 500 * time.Millisecond
		founded, window := time.Now().Add(-time.Second), make(chan struct{}, 8)
		present := func() uint64 { return uint64(time.Since(founded).Seconds() * cursorsPerSecond) }
		readToEnd(t, present, func(from uint64) (wallet.Page, error) {
			window <- struct{}{}
			defer func() { <-window }()
			time.Sleep(readTime)
			return pageOf(settledUpTo(present()), from, customer.PageSize), nil
		})
	})
}
