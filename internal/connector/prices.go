package connector

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/files"
	"example.com/relay/protocol"
)

// A reload with a doubtful price is refused. A start never is, since there may be claims to make: the pair is only not offered.

const ratesFile = "rates.json"

// prices are the rates that we last offered, which the next must be near. They are saved, or a restart would let any through.
type prices struct {
	last    config.Rates
	unsaved bool
	saving  bool
}

type ratesSaved struct{}

// checkPrices refuses a change of the prices, unless they are then all in order.
func (c *Connector) checkPrices(next *config.Node) error {
	if c.settings == nil || reflect.DeepEqual(c.settings.Pairs, next.Connector.Pairs) {
		return nil // Other changes, such as a revocation, must not wait for a price to be mended.
	}
	return next.CheckPrices(c.prices.last)
}

// offer returns the part of a listing that wallets are to see.
func (c *Connector) offer(settings *config.ConnectorSettings, listing *protocol.Listing) *protocol.Listing {
	offered, doubted := &protocol.Listing{Trust: listing.Trust}, settings.DoubtedPrices(c.prices.last)
	for _, pair := range listing.Pairs {
		i := slices.IndexFunc(settings.Pairs, func(p config.Pair) bool { return p.From == pair.From && p.To == pair.To })
		p := settings.Pairs[i]
		if doubted[i] != nil {
			slog.Error("a pair is not offered until its price is corrected", "pair", p.Direction(), "cause", doubted[i])
		}
		if p.Closed || settings.Draining || doubted[i] != nil {
			continue
		}
		if settings.AtomicOnly {
			pair.Gap = config.LongestLock // No universal route has the time for that.
		}
		offered.Pairs = append(offered.Pairs, pair)
		if c.prices.last[p.Direction()] != p.Rate {
			c.prices.last[p.Direction()], c.prices.unsaved = p.Rate, true
		}
	}
	return offered
}

// LastRates reads the rates that a connector last offered. It has none before its first start, or after it has lost its disk.
func LastRates(disk vfs.FS, c *config.Node) config.Rates {
	var last config.Rates
	data, err := files.Read(disk, disk.PathJoin(c.Resolve(c.Data), ratesFile))
	if err == nil {
		err = json.Unmarshal(data, &last)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the prices cannot be compared with the last that were offered", "error", err)
	}
	if err != nil || last == nil {
		return config.Rates{}
	}
	return last
}

// recallPrices comes before any wallet has seen our listing.
func (c *Connector) recallPrices(disk vfs.FS) {
	c.prices = prices{last: LastRates(disk, c.config)}
	c.priceLists = nil
	c.notePrices(c.settings, c.listing)
	if offered := c.offer(c.settings, c.listing); !slices.Equal(offered.Pairs, c.offered.Pairs) {
		c.issue(offered)
	}
}

func (c *Connector) savePrices() {
	p := &c.prices
	if c.archive.disk == nil || p.saving || !p.unsaved {
		return
	}
	p.saving, p.unsaved = true, false
	disk, path, last := c.archive.disk, c.dataPath(ratesFile), maps.Clone(p.last)
	c.out.Do(func() (any, error) {
		data, err := json.Marshal(last)
		if err := errors.Join(err, disk.MkdirAll(disk.PathDir(path), 0o700), files.Replace(disk, path, data)); err != nil {
			slog.Warn("could not save the rates", "error", err)
		}
		return ratesSaved{}, nil
	})
}
