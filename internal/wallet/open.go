package wallet

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// Open returns a wallet that has recalled what its data folder holds, and keeps that up to date. Call save after its last step.
// The rows are those that the node has read as a standby, or nil.
func Open(c *config.Node, now protocol.Instant, disk vfs.FS, rows *state.Copy) (w *Wallet, save func(), err error) {
	if w, err = New(c, now); err != nil {
		return nil, nil, err
	}
	w.rows.Warm = rows
	w.replays.Signatures.Open(c, disk)
	w.replays.Refunds.Open(c, disk)
	w.receiver.RecallSignatures(disk)
	folder := c.Resolve(c.Data)
	penalties, listings := disk.PathJoin(folder, "penalties.json"), disk.PathJoin(folder, "listings")
	saved, _ := files.Read(disk, penalties) // Without it, every connector starts afresh.
	w.market.Recall(saved, func(data []byte) error { return files.ReplaceUnsynced(disk, penalties, data) })
	saved, _ = files.Read(disk, listings) // Without it, there are the other wallets to ask.
	w.start.recall = func() {
		w.market.RecallListings(saved, func(data []byte) error { return files.Replace(disk, listings, data) })
	}
	if c.Partnered() {
		w.openMarket()
	}
	return w, w.ledgers.KeepHeads(disk, folder), nil
}
