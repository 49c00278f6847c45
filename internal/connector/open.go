package connector

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// Open returns a connector that has recalled what its data folder holds, and keeps that up to date. Call save after its last step.
func Open(c *config.Node, now protocol.Instant, disk vfs.FS) (core *Connector, save func(), err error) {
	if core, err = New(c, now); err != nil {
		return nil, nil, err
	}
	core.Recall(disk)
	return core, core.ledgers.KeepHeads(disk, c.Resolve(c.Data)), nil
}

// OpenStandby is Open for a standby.
func OpenStandby(c *config.Node, now protocol.Instant, disk vfs.FS) (core *Standby, save func(), err error) {
	if core, err = NewStandby(c, now); err != nil {
		return nil, nil, err
	}
	core.Recall(c, disk)
	return core, core.ledgers.KeepHeads(disk, c.Resolve(c.Data)), nil
}
