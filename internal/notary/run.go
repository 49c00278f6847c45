package notary

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"example.com/relay/internal/config"
	"example.com/relay/internal/files"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/comet"
	"example.com/relay/internal/notary/store"
	"example.com/relay/internal/protocol"
)

// Run is a notary, until ctx ends or its disk fails.
func Run(ctx context.Context, c *config.Node, w node.World) error {
	dir := w.Disk.PathJoin(c.Resolve(c.Data), "store")
	err := run(ctx, c, w, dir)
	if !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	// The other members have all that matters, so a corrupt disk is no worse than an empty one.
	if err := files.SetAside(w.Disk, dir, err); err != nil {
		return err
	}
	return run(ctx, c, w, dir)
}

func run(parent context.Context, c *config.Node, w node.World, dir string) error {
	ctx, stop := context.WithCancelCause(parent)
	defer stop(nil)
	disk, err := store.Open(w.Disk, dir, stop)
	if err != nil {
		return fmt.Errorf("opening %s: %w", dir, err)
	}
	defer disk.Close()

	var logs sync.WaitGroup
	shell := node.NewShell(c, w)
	post := func(input any) { _ = shell.Post(ctx, input) } // It fails only when the node is stopping.
	openLog := func(committee protocol.Committee, applied uint64) Log {
		within := Within{committee.ID()}
		log := comet.New(comet.Config{
			Committee: committee, Key: c.Key, Store: disk, Applied: applied, Failed: stop,
			Send:    func(to int, data []byte) { post(&Outgoing{Packet{within, data}, to}) },
			Deliver: func(height uint64, entries [][]byte) { post(&Block{within, height, entries}) },
			Pruned:  func() { post(&Pruned{within}) },
		})
		logs.Go(func() { log.Run(ctx) })
		return log
	}
	var nonce protocol.Hash
	rand.Read(nonce[:])

	stop(shell.Run(ctx, New(c, disk, openLog, nonce)))
	logs.Wait()
	if cause := context.Cause(ctx); !errors.Is(cause, context.Cause(parent)) {
		return cause // Even if it has since been asked to stop.
	}
	return nil
}
